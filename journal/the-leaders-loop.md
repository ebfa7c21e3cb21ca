# The leader's loop in a burst

## The problem

With the placer in place, p99 at 4,096 ToRs was 12.4, 17.3 and 18.2 ms on `drift`, `squeeze` and `shift`, against the bare loop's 12.0, 14.2 and 16.0. A profile had suggested that the leader's loop was now the longer half of a burst.

All live figures here are from four virtual machines of 32 AMD EPYC cores that ran nothing else, with a unity build that had [the probes](paths/probes-of-the-leaders-loop.patch) in it. Traces lasted 2.5 s, or 1.6 at 16,384 ToRs.
The scores are the runs' own. One setting varied by 1 ms or more from run to run. About twenty runs were starved by the hypervisor, mostly a machine's first, and are left out. **The bare loop was not run beside them.**

## A burst, traced

These are ms from the leader's first row of a burst until half and 97% of it had passed each point, as medians over six or seven bursts. A need begins about 0.5 ms before that row. The last row has the dark time taken off.

| Before these changes, with `--control-only` | `shift` | `squeeze` | `shift`, 16,384 ToRs |
|---|---|---|---|
| The hosts have sent the rows | 0.8 / 2.2 | 0.4 / 1.4 | 1.8 / 5.9 |
| The leader has read them | 1.2 / 2.4 | 0.8 / 2.4 | 3.7 / 10.4 |
| Planned | 1.6 / 2.7 | 1.6 / 2.8 | 4.6 / 10.7 |
| Proposed | 1.9 / 3.0 | 2.1 / 3.3 | 7.5 / 11.9 |
| Committed | 3.4 / 4.4 | 3.5 / 4.6 | 13.1 / 16.7 |
| A host has the confirmation | 3.4 / 5.4 | 3.7 / 5.2 | 15.3 / 20.1 |
| Large stages; a sync of one, ms | 11; 0.50 | 11; 0.41 | 15; 0.56 |

So no one step is long. The planner keeps up with the rows, and the guess about the loop was only half right. It is busy for nearly all of a burst, but on `shift` the hosts are slower still.
These are the µs that it computed in a burst's first 6 ms, in one run before and one after, on two machines. They include the probes, at up to 1 µs a message.

| | `shift`, before | After | `squeeze`, before | After |
|---|---|---|---|---|
| Reading and decoding | 686 | 646 | 1,210 | 1,362 |
| Taking hosts' rows | 734 | 461 | 1,374 | 610 |
| Taking collectors' updates | 294 | 158 | 354 | 353 |
| Encoding, writing and waking peers | 1,168 | 1,144 | 843 | 920 |
| Applying stages | 610 | 596 | 327 | 340 |
| Making commands, and the ports' epochs | 334 | 152 | 240 | 145 |
| The forecaster's rows, and afterwards filing too | 275 | 270 | 129 | 574 |

*After* is from before the fetching ahead worked, and while every urgent row was held.

## What was changed

| Change | What it gains by itself |
|---|---|
| **A burst's rows are held,** and filed 7.5 ms later. Readers find them in their message | 0.3 ms of the loop on `shift`, and 0.3 to 0.8 on `squeeze`. With it, 97% were confirmed 0.4 ms sooner on both, in one pair of runs |
| **A stage enters the tables of ports' epochs only if someone asks** before its switch has applied it | 0.1 to 0.2 ms of the loop; 0.8 at 16,384 ToRs |
| **A stage's ports are fetched ahead** as it is applied | 26 to 14 ns a change, in a small program with cold tables. Not timed live by itself |
| **All stages of a turn go in one write.** Before, the first went alone, and the rest waited for its sync | Nothing that one pair of runs could show: 97% were committed 0.7 and 0.4 ms sooner, but their rows had come sooner too |
| **Followers take a collector's update 256 rows at a time** | A turn of 0.5 ms, or longer in a larger fabric, becomes turns of 0.1 ms, between which they answer the leader. Not timed by itself |

Together, without tracing, in turn with the same program with all but the fetching turned off. Cells are p99 in ms, in the order run, on two seeds. All rows have [the queue's fix](a-standing-queue.md).

| ToRs | Trace | Off | On |
|---|---|---|---|
| 4,096 | `drift` | 13.78, 12.20, 11.99, 12.09 | 13.15, 12.22, 12.06, 12.07 |
| | `squeeze` | 16.58, 16.79, 16.14, 16.03 | 17.64, 16.12, 16.49, 16.50 |
| | `shift` | 20.77, 18.05, 18.51, 18.02 | 19.04, 17.81, 17.75, 18.15 |
| | `shift`, p50 | 14.69, 14.52, 14.45, 14.49 | 14.32, 14.06, 14.32, 14.49 |
| 16,384, with `--control-only` | `drift` | 14.90, 14.63 | 15.58, 14.74 |
| | `shift` | 43.4, 41.7 | 43.6, 34.5 |
| | `shift`, p50 | 25.9, 24.3 | 24.0, 23.2 |
| | `squeeze` | Never, 85.9 | 168.7, never |
| | `squeeze`, needs never met, of about 860,000 | 16,508; 553 | 7,512; 10,898 |

**The gain is small:** about 0.3 ms on `shift`, and 1 to 2 at p50 at 16,384 ToRs. `squeeze` gained nothing here, and was slower in three pairs of four. On another machine, with tracing, it was quicker in all three of its pairs:
20.5 to 20.0, 16.2 to 15.7, and 23.1 to 15.7. Both results are within the noise.

## The switches' cores

Each switch may use one host's core, for [duplex spines](switches-in-a-burst.md). The first prepares now come while the hosts are still metering, so a switch takes the core from the rows that come last.
A host's 0.2 ms for a piece of `shift` was seen to take up to 0.9. That is part of why a run that emulates traffic is slower than one that does not.

| A switch's cores, beside its own | Hosts have sent 97% of `shift`, ms | `shift`, p99 | `drift` | Duplex `shift` |
|---|---|---|---|---|
| **One host's, as before** | 2.6 to 4.8 | 19.0, 17.8, 17.8, 18.2 | 13.2, 12.2, 12.1, 12.1; and 12.7, 12.7 beside the next two rows | 21.8, 25.4 |
| None | 1.9 | 17.8, 16.5, 18.2 | 13.8, 13.2 | 29.4, 24.4 |
| One of the emulators' | 2.0, 2.1 | 17.5, 18.9 | 13.2, 13.2 | 26.4, 25.2 |
| All of the emulators' | 1.9 | 16.8, 17.8, 17.2, 17.0 | 14.0, 13.0, 13.2, 13.0 | |

The first and last rows ran in turn. The last gains 0.8 ms on `shift`, loses 0.9 on `drift`, and did not help `squeeze`, so nothing was changed. A switch that kept off the host's core only while that host is in a burst might have both gains. That was not built.

## What failed, and wrong guesses

- **Holding every urgent row.** At 16,384 ToRs the loop is never calm, and a row is cold by the time it is filed. Rows took 5.7 ms of each 16.7 on `drift`, against 4.2. A host now says whether a report is part of a burst.
  Judging that by the report's size fails, as a host that is late also sends many rows.
- **`Matching::connect` without branches** took 26 ns a change, as before, and 17 against 14 with fetching ahead. The cost was the misses.
- **g++ deleted the first version of that fetch,** as it does any function that only prefetches. A live run showed no gain, and `objdump` showed why. `base/prefetch.h` already guards against this.
- One or two runs each showed no clear gain from any of these, at 17.8 to 20.5 ms on `shift` and 16.7 to 26 on `squeeze`: an emulator that lags by 6 ms; hosts that poll after a large message from a switch; naps of 100 µs; polling every 120 µs;
  four cores for the logs; fewer cores for the emulators; slices of 512 or 4,096 rows.

Not built: commands that only name a prepare, which changes what a switch may trust, and so needs the models first; and stages stored as runs by spine, as decoding is only an eighth of applying.

## What stands in the way

At 4,096 ToRs, the last needs of a burst wait for these in turn. All are measured above.

| | ms | The limit |
|---|---|---|
| The counters are read twice | 0.5 | 0.25 |
| A host meters its part of a `shift`, in eight pieces of 0.2 ms | 1.9, or 2.6 and more beside switches | |
| The leader reads, plans and proposes the last piece | 0.8 | 0.7 for the whole burst |
| The commit: the rest of the sync under way, and its own. Five logs share one disk and two cores | 1.3 to 1.5 | 0.25 |
| The command, the move and the confirmation, with 16 switches on 6 cores of their own | 1.0 to 1.5 | |

So the leader's loop is a small part, and an added delay of 1.1 times the bare loop's needs cheaper metering and a shorter commit.

At 16,384 ToRs, steady traffic alone fills the loop. On `squeeze` it computed for 16.0 ms of each 16.7: 5.8 to take rows, 4.5 to read and decode them, and 2.5 on the collectors' copies of the same rows. On `drift` it computed for 15.8.
The planner's thread is as full. Rows would have to be read and filed on a second thread, or hosts send only the pairs that changed.
