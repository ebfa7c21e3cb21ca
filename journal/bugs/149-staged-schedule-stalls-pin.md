# 149. A staged schedule held up an earlier pin

**Found by** a model that tested the core.

**How it showed.** A pin waited for a dead switch. A staged schedule of an hour began on another spine. The switch returned, and the pin was not lit.

**Cause.** Only the planner carried out pins and drains, and none ran beside a staged schedule.

**Fix.** The planner runs between steps that are over a second apart ([bug 86](086-staged-stops-planning.md)). Otherwise the leader stages a waiting pin itself, which is safe as no step may touch its ports.

A drain cannot be done so, since only the planner knows whether a circuit's traffic fits elsewhere. Beside steps that are under a second apart, it waits. Refusing such a schedule was rejected: it may be how an operator moves those very circuits.

**Cost.** None.

**Test.** `AnEarlierPinIsLitWhileAStagedScheduleRuns` in `tests/sim/schedule_steps_test.cpp`. The drain is still open, and `tests/e2e/test_drain_beside_staged_schedule.py` is expected to fail.
