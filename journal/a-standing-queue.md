# Why `squeeze` left needs unmet at 16,384 ToRs

## The problem

With `--control-only` on a quiet machine, the median need of `squeeze` took 72 to 82 ms, and 2 to 11% were never met. Repeated beside other programs that used 13 of 32 cores, it took 74 ms, and 6.7% were never met.
Of those 74 ms, 51 were `report_and_plan`. The whole run made only 844 stages in 1.5 s.

`queue_bench` plays a trace to the planner's thread alone, and showed the same. So neither hosts, nor the log, nor switches are needed for it. There were two causes.

## A queue that stood

The thread took 1,024 rows a turn until three rows for each ToR were waiting: [bug 4741](bugs/4741-rows-stood-in-a-queue-before-the-planner.md).

| Option | Verdict |
|---|---|
| Give the planner every row, and let the placer cut the slices | Not built. Duplex links and cablings have no placer, and slices gained the front 0.4 ms on `shift` |
| Take all rows that have waited 3 ms | Not built. A queue of 3 ms would still stand |
| A ToR's newer row replaces its waiting one | Not built. The planner would miss the peaks of brief traffic, which guard drains. Few ToRs have two rows in a short turn |
| **Slices, until the queue has outlasted half a flight time. Then all of it, until it is short again** | Kept |

These are the ms until a need was planned, by `queue_bench` on 1.5 s of `squeeze` at 16,384 ToRs. Each row is one run, on a Xeon at a load average of 67, where the thread got about three quarters of a core.

| The trace's speed | Thread | Needs planned, of 584,000 | p50 | p90 | p99 |
|---|---|---|---|---|---|
| 60% | Before | All | 61.0 | 112 | 158 |
| | After | All | 7.8 | 54 | 135 |
| 100% | Before | 421,884 | 99.6 | 220 | 306 |
| | After | 386,556 | 45.5 | 268 | 403 |

## A planner past its limit

At full speed the trace brings 570,000 needs a second, and the thread could not store and review their rows in that time, however they were cut. Reviewing took 19% of its samples, the front 16%, peaks 20%, and storing rows 12%.
`Pace` then left the advisers almost nothing: booking had 0.3%. So a need that the front could neither fit nor swap waited until it ended. With nothing booked, the placer also read nearly every row again each time that it began, for 10%.

## Live, afterwards

With `--control-only` on machines that ran nothing else, 1.6 s of `squeeze` brings about 860,000 needs. Five runs on two machines left 16, 553, 7,512, 10,898 and 16,508 of them unmet, with medians of 23 to 36 ms.
Four runs on two other machines, each reported as starved, left 37,000 to 228,000. **So this is better, and not cured.** The planner's thread and [the leader's loop](the-leaders-loop.md#what-stands-in-the-way) are both at their limits.

In rehearsal, a later look found [another queue](large-fabrics.md), before the leader's reading of messages.
