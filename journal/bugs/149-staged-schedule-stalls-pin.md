# 149. A staged schedule held up an earlier pin or drain

**Found by** a model that tested the core.

**How it showed.** A pin waited for a dead switch. A staged schedule of an hour began on another spine. The switch returned, and the pin was not lit.
A drain that waited for traffic to end stayed `committed` in the same way, long after it had.

**Cause.** Only the planner carried out pins and drains, and none ran beside a staged schedule.

**Fix.** The planner runs between steps that are over a second apart ([bug 86](086-staged-stops-planning.md)). Otherwise the leader stages a waiting pin itself, which is safe as no step may touch its ports.

A drain cannot be done so, since only the planner knows whether a circuit's traffic fits elsewhere. While one has circuits left, a paused planner runs beside the steps, and is told of each as it commits.
It may be a few steps behind, so the leader proposes only its disconnections of circuits that are still on a drained port, and that no step in flight displaces.

Two other ways were rejected. Refusing such a schedule: it may be how an operator moves those very circuits. A new planner after each step: it waits a flight time before it judges, and steps can be closer than that.

**Cost.** A planner's memory and work while a drain waits beside a staged schedule. It builds no replacements there, as the steps own the wiring.

**Tests.** `AnEarlierPinIsLitWhileAStagedScheduleRuns` in `tests/sim/schedule_steps_test.cpp`, `tests/sim/drain_beside_steps_test.cpp`, `tests/e2e/test_drain_beside_staged_schedule.py`, and
`RolloutTest.BesideAStagedScheduleItRemovesOnlyDrainedCircuitsThatNoStepHasReplaced`.
