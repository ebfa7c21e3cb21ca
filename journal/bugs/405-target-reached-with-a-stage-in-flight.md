# 405. Beside a waiting pin, a schedule that was carried out ended `replaced`

**Found by** a model that read the fix of [370](370-waiting-pin-kept-schedules-open.md), which caused it.

**How it showed.** A pin waited for room. One step turned a port, and the next turned it back, under 1.5 ms later. 158 of 298 such schedules ended `replaced`, or were not lit. With no pin, none did.

**Cause.** While a pin waited, the target counted as reached once the committed wiring matched it. That also holds before the first step's stage has committed.
The request was then judged against the wiring between the two stages.

**Fix.** The planner must also have nothing left but the pins that the wiring lacks, and no stage in flight may hold a pin.

That count alone would do in virtual time. But a planner on its own thread counts a stage that it has yet to return as one change, however many it holds. Waiting until no stage is in flight could take for ever beside a busy planner.

**Cost.** None.

**Test.** `RolloutTest.BesideAWaitingPinTheTargetIsOpenWhileThePlannerHasMoreLeftThanThePin`.
