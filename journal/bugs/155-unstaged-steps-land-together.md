# 155. An ordinary schedule's steps landed together when a stage's sync stalled

**Found by** a model that tested the core.

**How it showed.** Four steps were 300 ms apart, and not `staged`. After one sync of 0.9 s, the first two were lit together.

**Cause.** Such a step takes two commits: its own entry, and then the planner's stage. The fix of [bug 88](088-spacing-after-stall.md) timed only the first.

**Fix.** A stage that is proposed while steps are being rolled out is timed too. No step starts while one is overdue, and the later steps move by as long as it stalled. A new leader that finds the last step
not yet at the switches counts from then.

Timing a step from its last stage would be simpler, but a circuit that waits for a dead switch would then hold up steps that remove nothing.

**Cost.** None without a stall. A step that the planner holds back for the sake of traffic still does not move the later ones.

**Test.** `FaultAtAStep` in `tests/sim/schedule_steps_test.cpp`, which stalls the followers or stops the leader at seven moments around the two commits.
