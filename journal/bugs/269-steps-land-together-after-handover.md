# 269. When the leader lost the switches, a schedule's steps landed together

**Found by** a model that tested the core.

**How it showed.** Steps were 300 ms apart. The leader was cut off from the switches, and handed over. Six steps then landed at once, and the later ones were not late at all.
A random run also saw a staged gap 66 ms short after all replicas restarted.

**Cause.** A step counted as on time once it had committed ([88](088-spacing-after-stall.md), [155](155-unstaged-steps-land-together.md)). It takes effect when its switch has it.
A new leader allowed for that only in a schedule that was not staged, which explains the short gap.

**Fix.** `StepDeliveries` follows each committed step to the switches that it names. No step starts while an answer is overdue, and a late answer moves the later steps. A new leader counts the last step from when
the switches answer it, unless the log shows that they answered the old one. That replaces the check of which circuits were lit.

Stopping only while the leader refuses requests would miss the first 400 ms, the loss of one switch, and a link that soon mends. Waiting without limit would let one dead switch stop every schedule. So a switch is given up
after `quiet_after_ms` and a second, unless another replica reaches more or too few switches are left.

**Cost.** A switch that dies delays a schedule that names it once, by up to 1.25 s, and again under a new leader. That holds for a replay too. An election adds up to a second, or the gap between two steps if that is less.
A delay under a heartbeat plus `stuck_after_ms`, 82 ms, goes unseen. A switch that was given up still gets its steps together.

**What failed.** At first the wait for an answer hid the more exact reason of a step that waits for light, which `ScheduleTiming` caught.

**Test.** `UnheardSteps` in `tests/sim/schedule_steps_test.cpp`.
