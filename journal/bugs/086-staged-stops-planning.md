# 86. A staged schedule for tomorrow stopped planning today

**Found by** a model that tested the core.

**How it showed.** With `--keep-planning` and `--at` a day ahead, hot pairs got no circuits, and `status` said that nothing was paused.

**Cause.** A planner cannot follow stages that are not its own, so none ran while a staged schedule existed.

**Fix.** The planner is stopped when a step is due, and a new one starts if the next step is over a second away and it has work. That covers a late first step and long gaps as well as `--at`.

**Cost.** A new planner for each such gap.

**Test.** `AStagedScheduleThatKeepsPlanningStopsItOnlyForItsSteps` in `tests/sim/schedule_steps_test.cpp`.
