# 370. While a pin waited, a finished schedule never ended

**Found by** a model that tested the fixes for waiting steps. The bug is older than those.

**How it showed.** A pin waited for room. A schedule on other ports was lit at once, but ended `committed`, and every drain and pin was `invalid` until the pin was carried out.

**Cause.** The target was reached only when the planner had nothing left, and it counts pins too.

**Fix.** While a pin waits, the target is also reached once the committed wiring has all of it. That was too wide: see [405](405-target-reached-with-a-stage-in-flight.md).

**Cost.** The leader compares the two every `stuck_after_ms` meanwhile. If planning that was kept moves one of the circuits before that, the schedule still waits for the pin.

**Test.** `PinBehindTraffic.HoldsUpNoScheduleOfOtherPorts`.
