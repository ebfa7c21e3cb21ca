# A front that owns the ports, and advisers behind it

## The problem

A burst of `squeeze` waited 11 ms for the planner, at 2,700 ns a need, where placing a need on bit masks takes 30 to 80. The rest was accounts: each pair's state
was stored four times (row, connect, lit, end), each time through sums, shard lists and a listener. A burst path skipped them, but only on half-empty
fabrics. Threads gained nothing live. The forecaster took another microsecond a need on the leader's loop.

## Options

| Design | Estimate or result | Kept |
|---|---|---|
| Keep state for each pair, but leanly | By arithmetic, about 350 ns a need in all, and all of it before the stage | No |
| Recompute every account in a periodic pass | 0.25 ms each 2 ms at 4,096 ToRs, even when little moves, and on rehearsal's serial path | No |
| **No state for a pair in the front. A row marks its sender, and a review prices all its ports afresh** | Below | Yes |

The third does more work in all when rows come one at a time, since each visit reads a whole row. But only a third of it comes before the stage. It also made
faults simple: a pin, a dead spine or a stale ToR just marks senders, and the order of inputs cannot matter.

Spare ports have prices too: 0 if long empty, 1 if just freed, 2 or 4 for an idle circuit worth keeping. So one vector minimum picks the spine, and a
separate table of emptied ports went.

## Measured

`need_bench`, 4,096 ToRs, caches cold, on a shared machine in a quiet moment. With it busy, all figures doubled.

| A burst, µs | Store rows | Review | First fit | Swaps | Flush | Before the last stage | ns a need | Advisers, afterwards |
|---|---|---|---|---|---|---|---|---|
| `squeeze`, 9,265 needs | 104 | 618 | 335 | 559 | 169 | 1,785 | 193 | 1,616 |
| `shift`, 24,576 | 103 | 705 | 886 | 12 | 272 | 1,978 | 80 | 2,016 |

Between bursts a need costs 900 to 1,300 ns in all, on the planner's own thread. That misses the aim of 200, and is a tenth of a core. The ledger and the review are each about a quarter of it.

| Change, by itself | Gain |
|---|---|
| The ledger skips pairs that are as they were | 1,850 to 1,260 ns a need on `squeeze`, on a busy machine |
| A review with no branch on whether a pair has or lacks circuits; far ports only written | Under 10%, within the noise |
| Huge pages | None |
| Retry blocked needs only when rows have come | A flat cold start: 48 million units of work to 1.8 |
| Swap after every 256 fits, not after all | A skewed cold start: 98.45% of the optimum to 98.68. 0.4.0 reached 99.14, since nothing was staged early |
| Prices stand until off by an eighth, and only changed waiters are offered | `collective` p99: 190 to 183 ms |
| Taking an idle circuit wakes nobody at its far end | 183 to 175 |

Rehearsed at 512 ToRs, one seed. Other parts of the loop changed meanwhile, which gives the small gains in p99.

| | p99 ms, 0.4.0 | Now | Missed, 0.4.0 | Now | Moves a need, 0.4.0 | Now |
|---|---|---|---|---|---|---|
| `drift` | 11.39 | 11.25 | 3.92% | 3.88% | 1.035 | 1.035 |
| `squeeze` | 12.84 | 12.21 | 4.52% | 4.46% | 1.144 | 1.150 |
| `shift` | 11.98 | 12.06 | 4.36% | 4.26% | 0.995 | 1.000 |
| `overload` | | | 16.79% | 16.81% | 1.37 | 1.40 |
| `bursts` | 14.67 | 14.43 | 4.46% | 4.35% | 1.127 | 1.112 |
| `pause` | 11.40 | 11.21 | 6.50% | 2.02% | 0.996 | 0.441 |
| `periodic` | | | 0.001% | 0.001% | 0.92 | 0.89 |

`alltoall` drops 24.24% against 24.19, and `warm` has a direct share of 0.943 against 0.951, with no drops.

At 4,096 ToRs on the far network, p99 is 14.1, 18.8 and 18.7 ms against 15.5, 21.0 and 20.2. `squeeze` at 16,384 has 17.6 with no drops; its 1.24 moves a need are
of a 0.7 s trace, and were not compared. `collective` is 151 and 172 ms at 512 ToRs, and 192 and 229 at 4,096, so it is still later than 48 rotors at p99. Live, the rows of a `shift` still
wait 3.8 ms for the planner on the benchmark machine, well above these timings, and I did not find why.

## The forecaster

It has its own thread at batch priority. The loop hands over changed rows once a pass, and keeps its own copy of the standing guesses, so a commit never takes the
forecaster's lock. Sharing the planner's thread was rejected because standbys have no planner. Notices and `explain` still wait for one slice. It was not timed by itself.

## Wrong guesses

- I expected quality to be the hard part of a stateless front. The first run matched 0.4.0 on `drift`, `squeeze`, `shift` and `overload`. What went wrong was waking: `collective` looked at
  820,000 needs to make 30,000 moves. Counting work by step found that at once; reasoning had blamed staging.
- The front first shifted any circuit with traffic, even the trickle of a hot spot that had ended. It now leaves those under the bar to be evicted.
- A target that displaced only an idle circuit first booked all that had been put off. Its stage came 30 µs late, missed a sync, and its recording no longer repeated the run.

The old planner is in `paths/threaded-planner.patch`.
