# 85. The planner rewired spines after `apply` had paused it

**Found by** a model that tested the clients and connectors.

**How it showed.** Under `spine_by_spine` and traffic, `apply` ended `done`, and other spines were rewired during the next second.

**Cause.** `schedule pause` throws away or waits for the planner's earlier moves. The pause that a schedule brings only set the flag. The planner was also told of that flag after it was given the first step, which on its own thread it may already have acted on.

**Fix.** A schedule that pauses planning does all that a pause does, before its first step, and is `done` only when those moves have committed.

**Cost.** Under a rollout by whole spines, such a schedule restarts the planner.

**Test.** `AScheduleThatPausesPlanningWaitsForEarlierStagesAsAPauseDoes` in `tests/controller/rollout_test.cpp`.
