# Peaks off the hot path

## The problem

Live p99 on bursts rose by 3 to 6 ms when [peaks](demand-by-its-peak.md) came in. They serve only operators' changes, but every row paid for them, on the leader's loop and again on its planner, before any stage could leave.
Each rate that fell went into its sender's sorted list: a search whose branches cannot be predicted, two cache misses, a move of the list's tail, and now and then an allocation. Instruction counts showed only a tenth to a quarter more. `perf` showed that it was the largest cost in a burst.

## The design

| When | Work |
|---|---|
| A row arrives | Its rates are spread over an array by receiver. Each pair of the old row is written to a queue, whose end moves on only if the pair fell. No branch depends on a pair, and no sender's list is touched |
| A turn that is no part of a burst | Up to 512 falls are appended to their senders' lists, which have no order |
| A list has doubled | It is cut to one fall for each pair, by the same array |
| Anyone reads a peak, or a period ends | The whole queue is filed first, so no answer depends on the filing's pace |

The peaks are the same as before, with one exception. Of a sender with over 96 partners in one second the heaviest 48 are still sure to be kept, but the cut comes later, so more of the others may be.

## What it gains

Samples by `perf` at 5,000 a second, over 1.5 s of traffic at 4,096 ToRs in the fast engine on a busy machine, for both records of a leader. Both programs lit the same circuits at the same times.

| | `squeeze` | `shift` |
|---|---|---|
| Before, all of it ahead of a stage. This leaves out the moves of memory | 1,800 | 364 |
| After: noting, ahead of a stage | 790 | 104 |
| After: filing, between bursts | 193 | 41 |

Two thirds of what noting still cost were cache misses, on the old row and on the sender's totals. Both are now fetched a few rows ahead. In instructions, a burst of `shift` at 1,024 ToRs fell from 5.89 to 4.98 million, and one of `squeeze` from 7.95 to 7.52.

Live at 4,096 ToRs on a quiet machine of 32 cores, with three traces of 3 s and the programs in turn. The later program also has the balancer's cycles, which these traces do not use. Cells are p99 in ms.

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| Before | 13.1, 12.1, 12.4 | 23.8, 20.0, 56.9 | 25.0, 23.1, 20.5 |
| After | 13.6, 13.0, 12.8 | 17.9, 17.1, 17.4 | 18.2, 18.5, 17.9 |
| The bare loop, in the same turns as the last | 12.5, 12.0, 12.1 | 14.7, 14.3, 14.7 | 16.4, 15.9, 17.9 |

`drift` was 0.3 to 0.9 ms slower in each of the three pairs. On a fourth trace it had 12.9, 12.5 and 13.0 against 13.6, 12.3 and 12.7, and its wait for the planner was shorter every time. So that may be noise, but it has not been shown to be.

## What is left

A need of `shift` still waits 1.7 ms for the planner at p50, and 4.4 at p99. The smaller steps that were planned would not touch that, and were left. On a live `squeeze`, applying and splitting stages took 3% of the leader's loop, and the room checks of swaps 2% of the planner.

## What was not chosen

None of these was built.

| Option | Why not |
|---|---|
| One record, shared by the loop and the planner | The loop would wait on a lock that a slow planner may hold, and that costs a leader its term. Also, only the planner knows which traffic had circuits. The table's record takes none to have had one, and drains would be judged by that |
| The planner owns the record, and hands it back when it ends | A planner's thread ends in the background, and a staged schedule starts the next at once |
| Queue all falls, and file them only when a change asks | The first drain would hold up planning for five seconds' worth, which is millions of falls |
| Note whole rows after the stage, with no comparison | What a sender had without circuits would be read at another moment, and so change verdicts |

The table of claims did not change this. A planner could hand the loop each finished second of its record, as an immutable value. But the second in progress would be lost whenever a planner ends, and the next planner
could then take a needed circuit for idle. That was not built either, and the leader still keeps two records.
