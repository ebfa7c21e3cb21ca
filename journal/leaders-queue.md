# The leader's queue

## The problem

On 500 noisy machines, the hop called `queue` had a p99 of 50 ms on `drift` and 79 on `shift`, against a median near 1. The planner was mostly idle there, so rows could not have been waiting for their turn.

`queue` runs from the arrival of the host's first report since the need, until planning began for *the stage whose circuit lit*. Anything that delays that stage is charged to it.

## Method

The layout had 198 ToRs on 66 hosts, with gateways, on one machine, and played 4 s of `drift`. A quarter of one role's processes, or the leader and one follower, were stopped and woken in turn, for 5 to 60 ms each time.
A temporary build ([the patch](paths/trace-the-leaders-queue.patch)) printed each row in which a pair's need rose, each change of a host's staleness, each stage, and each need's hops. Every need that spent over 15 ms in `queue` was given to its largest part.
The machine was not quiet even so: `dark` had a p99 of 14 ms with nobody slowing the switches. Each row is one run of about 15,500 needs.

| Slowed | p99 of a need | p99 of `queue` | p99 from the row until its pair was first planned | Needs over 15 ms in `queue` | Planned again | The leader made no stage | The row came in a later message | An end was stale, or it was passed over |
|---|---|---|---|---|---|---|---|---|
| Switches | 60 | 29 | **6** | 704 | **700** | 4 | 0 | 0 |
| The leader | 79 | 40 | 23 | 261 | 9 | **195** | 57 | 0 |
| Gateways and collectors | 90 | 14 | 13 | 135 | 66 | 69 | 0 | 0 |
| Hosts | 89 | 8 | 7 | 92 | 23 | 69 | 0 | 0 |

Times are in ms. The 69 in the last two rows are probably the machine's own noise, as nothing slowed the leader there.

## What it is

**It is not a queue.** No need waited while the planner served others. The long waits have two causes.

1. **A second attempt.** The need was planned at once, on a switch that then stalled. `StallWatch` gives a busy switch 20 ms, and then its moves go to other spines: 24 ms after the first plan, at the median.
   The first attempt's whole life counts as `queue`. With slow gateways or hosts, no switch was called stalled, and second attempts came 35 ms later, presumably for releases that were overdue.
   There were 192 verdicts of a stall in 4 s among four switches, because a switch gets new moves as soon as it answers again.
2. **The leader standing still** between reading a report and planning for it. That window is under 1 ms, so only 1.7% of needs were caught, but each for 44 ms at the median, and p99 lies among them.

On the 500 machines, a tenth of the switches lost 35% of their time and the median replica lost 15%, so both were at work. The schedules of those runs were not kept, so their shares are unknown.
There the planner's thread can also lose its virtual core while the loop keeps its own, which stopping a whole process does not imitate.

## Wrong guesses

- That the needs waited for a stale host, as the leader builds nothing from or to one. Stalls of up to 60 ms never make rows 100 ms old, and no need waited for that here. Longer stalls would, and were not tried.
- That the planner's staging held them back. None was passed over.

## What follows

- `bench/machines` now tells when a need was first *tried* from when the circuit that met it was planned, and prints the share that were planned again. The next run on many machines will so part the two causes.
- Keeping a stalled spine out of use for a second would end most second attempts, but takes up to a quarter of the circuits from traffic that needs them all. The placer should instead use such spines last.
- A leader that keeps losing its processor should hand over. [Both are now built](slow-switches-and-leaders.md).
