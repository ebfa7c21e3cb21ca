# 2815. A schedule that kept planning could stay open behind an unrelated pin

**Found by** reading the cost of [370](370-waiting-pin-kept-schedules-open.md). The number also covers other admissions.

**How it showed.** A pin waited for room. Planning moved one of a schedule's circuits while another waited for its switch. The schedule never ended, so drains and pins were `invalid`.

**Cause.** Beside a waiting pin, the wiring had to hold all of the schedule at one moment.

**Fix.** While planning runs, it is enough that a stage has carried each change, and that all which the planner has left is seen waiting. The second condition keeps bug 405 away.

**Cost.** None.

**Test.** `PinBehindTraffic.HoldsUpNoScheduleOfWhichPlanningHasMovedACircuit`, seen to fail first.
