# 323. Later steps overtook a step that waited for traffic

**Found by** a model that tested schedules, drains and pins under faults. Mostly fixed.

**How it showed.** Step 1 displaced a circuit whose traffic had no other way, and rightly waited. Steps 2 and 3 were lit seconds before it.
And a step that had waited so removed a pair's only lit circuit, though the switch of its replacement had died meanwhile.

**Cause.** A step counted as taken once its changes had joined the target. The planner could hold them without limit, and nothing judged them again.

**Fix.** The rule of [311](311-steps-landed-together-after-switch-restart.md) now covers this: a step has arrived only once stages have carried all its changes. `UnstagedPorts` follows them.
While an overdue removal waits and an earlier step's circuit is dark, the leader replaces the planner with one that lacks the target, and gives it the target when the light is back.

Waiting for the whole target to be reached would be simpler, but it stays open for a dead switch.

**Cost.** A step that takes over 80 ms to roll out moves the later ones. That includes one that waits for its period in a rollout by whole spines.

**Elections.** The log forgets a schedule's steps once the last has joined the target. A leader that is elected while that step waits takes the earlier steps' circuits from the wiring that is kept for a rollback.

**Still open.** That tells it nothing if planning went on, or if another schedule has come since. Nor does a leader hold the step for a circuit that goes dark after another schedule has come.
Keeping the steps until the target is reached would change the stored state.

**Tests.** `StepBehindTraffic` in `tests/sim/waiting_steps_test.cpp`, where the open case is expected to fail. Both forms of the tester's script pass.
