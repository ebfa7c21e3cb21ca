# 4741. Rows stood in a queue before the planner

**Found by** live runs of `squeeze` at 16,384 ToRs, whose median need took 72 to 82 ms, and of which 2 to 11% were never met.

**Cause.** The planner's thread took 1,024 rows a turn, so that a burst's stages overlap. A turn also gives the advisers their slice, whatever its rows.
Once more than 1,024 rows came during a turn, the queue grew until it held three rows for each ToR. That is 49,000 rows, or 50 to 80 ms.

**Fix.** `RowSlices` cuts slices only for half a flight time. If the queue outlasts that, each turn takes all of it.

**What is left.** A planner that cannot keep up even in large turns. See [a-standing-queue.md](../a-standing-queue.md).

**Test.** `RowSlicesTest.NoQueueStandsWhileLargerTurnsWouldKeepUp`. It fails with slices of a fixed size.
