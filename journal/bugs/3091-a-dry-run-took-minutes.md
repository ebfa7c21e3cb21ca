# 3091. On many spines, a dry run took over a minute

**Found by** following a lead: a dry run of 1,440 steps on 248 spines took 9 s of processor time, not 3.

**How it showed.** In `request_bench`, with 248 demand-aware spines, moving every circuit of 128 ToRs took 83 s. A drain among 1,024 ToRs took 39 s. Over HTTP, that replica refuses other dry runs meanwhile. The leader's own part was under 5 ms.

**Cause.** The limit went by the work that the planner counts. Nine tenths of the time was in finding a pair's spines, which it counts as one step however many there are.

**Fix.** A dry run also ends as `too_long` after 5 s of its thread's processor time. Counting that one look-up would have left the next that is missed.

**Cost.** Where that limit is the one reached, the answer depends on the machine.

**Test.** `DryRuns.ItEndsWhenItsTimeIsUp`, which could not be built before. `request_bench` now has the 1,440 steps.
