# 78. A cancel left a step behind

**Found by** a model that tested the core.

**How it showed.** A schedule with a step every 2 ms waited for a dead switch, and was cancelled. The cancel ended `done`, but pins were then `invalid`, and the cancelled circuit was lit
when the switch returned.

**Cause.** The leader plays the *committed* schedule. Between proposing the cancel and applying it, it started another step, which followed the cancel into the log and opened the target again.
The same held for any schedule or restore that replaced another.

**Fix.** From proposing an entry that replaces the schedule until it is applied, the leader starts no step. The log keeps one leader's entries in order, and a new leader applies all that it
inherits before it proposes, so no step can follow. A schedule is also `done` only once the stages of the planner that it stopped have committed.

Having apply ignore a stray step was the other way. But the planner has the step by then, and a staged step has been prepared at the switches, so both would need undoing. Not proposing it needs neither.

**Cost.** None: the held steps were about to be replaced.

**Test.** `ACancelLeavesNoStepBehind` in `tests/sim/racing_requests_test.cpp`, which failed at 33 of its 40 moments.
