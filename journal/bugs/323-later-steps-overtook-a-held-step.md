# 323. Later steps overtook a step that waited for traffic

**Found by** a model that tested schedules, drains and pins under faults.

**How it showed.** Step 1 displaced a circuit whose traffic had no other way, and rightly waited. Steps 2 and 3 were lit seconds before it.
And a step that had waited so removed a pair's only lit circuit, though the switch of its replacement had died meanwhile.

**Cause.** A step counted as taken once its changes had joined the target. The planner could hold them without limit, and nothing judged them again.

**Fix.** The rule of [311](311-steps-landed-together-after-switch-restart.md) now covers this: a step has arrived only once stages have carried all its changes. `UnstagedPorts` follows them.
While an overdue removal waits and an earlier step's circuit is dark, the leader replaces the planner with one that lacks the target, and gives it the target when the light is back.

Waiting for the whole target to be reached would be simpler, but it stays open for a dead switch.

**Cost.** A step that takes over 80 ms to roll out moves the later ones. That includes one that waits for its period in a rollout by whole spines.

**Elections and later schedules.** The log forgot a schedule's steps once the last had joined the target, or another schedule had come. So the removal went ahead after another schedule and an election,
after `schedule resume` and an election, or if the circuit went dark after another schedule had come. All three repeated on real processes.

The first repair guessed the earlier steps' circuits from the wiring that is kept for a rollback, and made the leader's verdict stick. It knew nothing if planning had gone on, and could guess wrongly: see [406](406-planners-dark-circuit-held-a-step.md).

Now the committed state keeps those circuits, in `Footings`, for as long as the target lacks a change of their schedule. One rule in `RemovalGuard` reads it: an overdue removal waits while a circuit that it counts on is dark,
unless both are on one switch that is down. That replaces the guess and the rules of [366](366-new-schedule-released-a-withheld-step.md) and [371](371-stall-released-a-withheld-step.md).

One list of circuits for the whole target would be simpler. But a schedule that waits for a dead switch would then hold up the removals of the next, with which the operator works around that switch.
The rules of 342, 367 and 368 stay apart: they are about whether traffic has ended, and hold for pins too.

**Cost of that.** While a step of an ended schedule waits, a snapshot has those circuits at its end. Earlier snapshots open as before. Every replica holds a second wiring while a schedule that removes circuits runs.

**Tests.** `StepBehindTraffic` in `tests/sim/waiting_steps_test.cpp`, all of `tests/sim/withheld_steps_test.cpp`, and `State.KeepsWhatAWaitingStepCountsOn...`. Both forms of the tester's script pass.
