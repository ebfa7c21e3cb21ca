# 3072. The engines' slowest flows differ over eight starts

**Found by** the end-to-end tests. A model examined it.

**How it showed.** `bench/search/engines.py --first 4042 --seeds 1 --shifts 8` gives flows' p99 as 662.6 ms in the full engine and 620.4 in the fast one. The margin is 5%. It passed on `ca1c4d8c`.

**Cause.** Chance, as far as more starts can show. Neither engine's mean has moved by more than its noise.

| Program | Starts, 11.3 ms apart | Full, ms | Fast, ms |
|---|---|---|---|
| `bea756a9` | The first 8 | 662.6 | 620.4 |
| `bea756a9` | The first 24 | 662.3 | 651.6 |
| `bea756a9` | The next 48 | 655.8 | 655.1 |
| 0.7.0 | The first 24 | 660.3 | 648.1 |

At one start, the gap between the engines has a standard deviation of 44 ms. For the mean of eight that is 16 ms, and the margin is 33.
So about one in 25 of the changes that alter this run's plans should fail the test. Of the nine sets of eight starts, only the first misses.
The script also stops if the first start agrees, as it does in 0.7.0, so a pass need not have played eight.

**A guess that was not borne out.** The fix of bug 2313 makes a report depend on congestion and free ports, which the fast engine was thought not to be told.
Both engines give those to the same `DemandMeter`. That fix may be what altered the plans, but the commits were not bisected.

**Outcome.** Nothing was mended. The case passed again once the fixes of drains and fillers had altered its plans, with the same seed, starts and margin.
It can fail by chance again. A comparison that always plays about 24 starts would not, but takes about 200 processor seconds.

**Test.** Seed 4042 of `test_the_engines_agree_on_the_slowest_flows_of_an_overload`.

**A second case that does not rest on luck.** The fault that it guards is in the forwarding, so there the fast engine follows the full one's schedule, and all four starts are always played.
Over eight starts the gaps were -7, -3, -24, 23, -10, 36, -4 and -18 ms. That is a deviation of 20 ms, or 10 for the mean of four, against a margin of 33. It takes half the time of the eight starts.
The fault of bug 582 was not planted again to see it fail. Random mixes still compare the engines with their planners.

**The first case stays.** The second replaced it for a while. A model that read that change found it looser, as a fast engine that copies the schedule is not tested with its planner. Both now run.
