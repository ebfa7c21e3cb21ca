# When demand changes faster than the leader can plan

## The problem

On six busy cores, 0.6.0 met 16% of 204,000 changes a second, and had seven elections. The aim was that at twice its limit, a leader has no election, and keeps 80% of its peak rate of useful circuits.

The trace here has pairs of 55 to 99 Gb/s that last 20 to 40 ms, beside two a ToR that last 400. A circuit is *useful* if its pair has it for 5 ms.

Live, the elections did not recur, even before this work: there were none at 1,024 ToRs and up to 415,000 needs a second, on 32 cores with a load average of 100. At that rate the feeders fell behind before the leader did.
So the limit was found in rehearsal, at 256 ToRs with `planning_step_ns = 3000`, which is 150 times too slow. There the planner lit nearly as many circuits as ever, but late. A plan was bounded in work and not in time, and reviewed every changed row first.

## Options

Useful circuits a second, in thousands, by the needs offered.

| Each added to the last | 18 | 36 | 53 | 70 | 87 | 104 |
|---|---|---|---|---|---|---|
| Before | 15 | 7 | | 5 | | 7 |
| A plan is kept to a quarter of a dark time, and rows wait in line | 18 | 30 | | 22 | | 16 |
| The advisers give way while rows wait | | 35 | | 22 | | 16 |
| **The front gets a sixth of a plan, not half** | | 35 | 40 | 29 | 22 | |
| Not kept: no sweeps of idle circuits, added to the second | | 30 | | 22 | | 16 |
| Not kept: a sixth for the front and three quarters for rows, added to the second | | 34 | | 23 | | 14 |

At 70,000, the heaviest quarter of the rates have 40% of their bytes on circuits, the lightest 18%, and the lasting pairs 90%. Before, that was 19, 18 and 80%.

**The aim is missed.** With more ToRs in place of more pairs a ToR, the peak is 38,800 at 44,000 offered, and twice that gives 25,700, or 66%. With more pairs it is 55%. Before, it was 51% of a peak of 14,500.
By arithmetic, a quarter of the time then goes on storing rows, most of which are replaced before their turn. The leader's table could hold those back. And a sender whose turn comes only every 20 ms shows mostly pairs that are about to end.

## A second attempt

Each alone unless it says so, on a new draw of the trace, in thousands of useful circuits a second. None reaches the aim, and each that was run near the peak lowered it, so none was kept.

| | 53 offered | 104 offered |
|---|---|---|
| As it is | 42.0 | 20.3 |
| Three quarters of the rows are taken newest first | | 22.0 |
| Half of the senders go first, by turns of eight flight times; a third | | 23.8; 22.8 |
| Plans of half a dark time; of an eighth | | 14.3; 22.5 |
| The front gets a third; a twelfth | | 21.0; 17.0 |
| Rows get a quarter; three quarters | | 24.8; 16.4 |
| The advisers give way for eight times as long | | 20.3 |
| Plans of an eighth, and a quarter for rows | 39.9 | 25.8 |
| The same, and half of the senders first | 30.3 | 28.1 |

The last row keeps 93% of its own figure at 53, but only by giving up a quarter of the peak. What bounds them all is that a row does not say how old a pair is, so a late review cannot tell which pairs are about to end.

## Choices inside it

- **The caller says how long a plan took.** The time between calls would need no new input, but it includes waits for the log, and smaller plans would only make those worse.
- **A row is stored at once, and only its review waits.** So staging and drains go on judging by the newest rates.
- **The planner's thread takes in all rows once three for each ToR wait.** It used to plan through as many as 65,536 in order, and past that the leader's own loop did the work.
