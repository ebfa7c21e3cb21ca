# The cliff at 16,384 ToRs

## The problem

`squeeze` had a p99 of 15 ms at 4,096 ToRs. At 16,384, over 1% of its needs were never met, and `shift` took 55 ms. [The last verdict](a-standing-queue.md) was that one planner is too slow.

Unless stated, figures are from the fast engine, with `buffer_mib = 512` and 1.2 s of a second generator's trace, seed 5041. Rehearsals repeat exactly, so each is one run.
**Nothing here was timed live:** the machine's load average was 40 to 180. [A temporary build](paths/count-each-plans-work.patch) printed each plan's work by task.

## What it was

The planner was busy, but the median need waited only 1 ms for it. It spent 17 ms in the hop called `report`: **the queue stood before the leader's reading of messages.**
In each 20 ms, that took 8.7 ms for 1,450 messages, and 11.5 for their 38,000 rows. The queue's length seemed to wander only because the load was so near 100%. Three smaller causes lay behind that one.

| `squeeze`, each added to the last | p50, ms | p99 | Slowest | Never met, of 694,855 |
|---|---|---|---|---|
| Before | 35.5 | Never | | 8,256 |
| [Half as many urgent reports](bugs/5041-urgent-reports-filled-the-leader-of-a-large-fabric.md) | 14.0 | 50.3 | | 2 |
| [A look at the links reads rows in slices](bugs/5043-one-look-at-the-links-stopped-the-planner.md) | 13.6 | 45.4 | | 5 |
| [Needs that the front leaves are booked first](bugs/5044-needs-waited-for-a-whole-round-of-the-ledger.md) | 13.8 | 50.2 | 99 | 0 |
| [The placer finishes a long burst](bugs/5042-a-long-burst-was-taken-from-the-placer.md) | 13.9 | 47.8 | 93 | 0 |

The differences in p99 below the second row are mostly chance. They follow whether the placer happens to begin at a burst, and in the third row it never did. Without the first change, the second and third together left 8,267 unmet.

| p50 / p99, ms | Before | After |
|---|---|---|
| `squeeze` | 35.5 / never | 13.8 / 48.4 |
| `squeeze`, on a second seed, 7719 | 30.8 / 74.0, and 4,656 unmet | 13.3 / 49.6, and none |
| `squeeze`, by the full engine | The manual had 9,425 unmet and an election, on another seed | 14.3 / 47.5, and none of either |
| `shift`, which gains only from the placer | 20.9 / 55.5 | 21.3 / 28.6 |
| `drift` | 11.4 / 19.2 | 11.5 / 16.7 |
| `drift`, without the first 150 ms | 11.4 / 12.4 | 11.5 / 12.5 |
| `squeeze` at 4,096 ToRs | 11.34 / 14.82 | The same |
| `shift` at 4,096 ToRs | 14.38 / 16.91 | The same |

The rows for the full engine and for `shift` at 4,096 ToRs are from before the last change to when senders are booked first. Fewer reports cost `drift` 0.1 ms. Its p99 is otherwise that of the start, when 98,000 circuits are wanted at once.

## What failed, and wrong guesses

- **I began with the planner,** since a table of its work showed three faults at once. Mending them changed nothing. The summary's hops had named the right step all along, and I read them second.
- **Booking first whenever the ledger had much to do** held up ordinary bursts. Until 97% were staged, duplex links took 5% more instructions, and `squeeze` 4%. It now waits until no round has begun for a flight time, and for a burst to end.
  The first version also failed `test_dense_notices_do_not_idle_the_planner`, with a ready share of 0.79, which my run of the offline tests had skipped. With the wait it is 0.82.
- **Serving every overdue adviser in a turn,** and not only the first, gave 47.3 ms against 45.7.
- **Keeping the placer out while half of the senders are unbooked** gave 45.7 against 47.8. Single needs gained 7 ms, and those of bursts lost 3. A rehearsal charges for storing rows only behind the placer, which flatters this rule, so it was dropped.
- **Skipping a row's unchanged pairs** ([the patch](paths/skip-unchanged-pairs.patch)). Storing rows and their peaks had 45% of the planner's samples in `queue_bench`, and I blamed its tables by receiver.
  `need_bench` ran both programs at once on one core, twice, on three shapes at two sizes. Processor time changed by -1 to +2%, and instructions by -1% at most. The cost is presumably the old row's misses, which stay.

## What stands in the way at 16,384 ToRs

The targets are 13, 17 and 19 ms for `drift`, `squeeze` and `shift`. All three are missed, though `drift` meets its own after the start.

| | Measured |
|---|---|
| Steady `squeeze` nearly fills the planner | Of each 20 ms, reviewing 18,000 rows and fitting their needs takes 12.5, and the advisers about 3. A rehearsal also sends the stages on that thread |
| So a burst drains slowly | Rows wait up to 17 ms for their review, and the line lasts 40 to 60 ms. Without the start, p99 is 42 to 45 ms |
| The board catches up with the placer in one plan | That takes 21 to 27 ms. It is harmless on `shift`, but on `squeeze` new rows then wait up to 36 ms |
| The start | 180,000 circuits take 80 ms. Needs that begin in the first 150 ms are 6% of all, and have a p99 of 80 |
| `shift` | The placer takes 7 ms for 80,000 circuits, and sending their stages 5 to 6 more. The last are lit after 28.6 |

In `queue_bench`, storing rows costs the planner more than reviewing them, and a rehearsal does not charge for that. So live figures will probably be worse. Either limit needs a second planning thread, or hosts that send only the pairs that changed.

## The hosts at 4,096 ToRs

**Nothing was changed, so the aims of 15 cores and of 1.1 times the bare loop's delay stay missed.** `callgrind` counted a full rehearsal of 0.4 s of `squeeze` at 1,024 ToRs, which runs the hosts' real code.

| Of the hosts' 3,250 million instructions | % |
|---|---|
| Carrying out what the queues were allotted | 29 |
| Receivers' books | 15 |
| The agent | 12 |
| Of that, the meter's reads and samples | 7 |
| Making frames | 11 |
| Counting waits for rotor slots | 10 |
| Allotting the uplinks | 10 |

No function's own lines in one file have over 3% of that. A live profile at 4,096 ToRs, on a busy machine, was as flat: the largest function of ours had 1.4% of all samples.
The hosts use 10 of 22 cores, so saving 7 would take two thirds of their work. That agrees with [the last look](cpu-cost.md#the-hosts-on-squeeze-with-two-routes).

## Overload at 1,024 ToRs

`bench/overload/overload.py --engine fast --seconds 3 --seed 11 --tors 1024`, with the planner slowed 50 times. The peak is at least 36,500 useful circuits a second, and an offer of 40,000 already gives only 30,000.

| Thousands of useful circuits a second | 90 offered | 176 offered |
|---|---|---|
| **As it is** | 27.5, or 75% | 28.8, or 79% |
| A held-back remainder falls 4 or 13 times as late | 28.0, 28.1 | |
| A pair that needs a row of its own must leave 5 or 10 credits, not 2 | 27.7, 27.7 | 29.3, 29.8 |
| 5 credits, and needs may be 35% of a period late, not half | 28.3 | 29.7 |
| 10 credits, 35%, and 4 times as late | 28.6 | 30.6 |
| The advisers get half a slice whatever else was done | 26.9 | |

None comes near 90%, so none was kept. **The aim stays missed.** At the peak, a pair's end and its successor's start share a row, so a circuit costs 1.03 reviews. Under a ration most successors are held back, the end takes a row of its own, and a circuit costs 1.39.
At 256 ToRs, each sender has four times the credits, so ends still find a row to share, and a circuit costs 0.75. Besides that, 9% of the circuits come too late. To save those rows, a host would have to go on naming a pair that has ended.

These runs found [bug 5045](bugs/5045-overload-left-some-tors-without-any-circuit.md), at 256 ToRs and 172,000 needs a second. With its fix, lasting pairs have a p99 of 19 ms in place of never, and useful circuits rise from 34.9 and 32.1 thousand to 36.1 and 36.0, on two seeds.
The full engine did not show it on seed 11.

So slow a planner gives its advisers no time at all while it is overloaded. A slice is then 46 units of work, and ageing emptied ports probably takes it all. A need that must evict would wait until the overload ends, which these traces do not test. At its true speed the advisers did get time, even at 16,384 ToRs.
