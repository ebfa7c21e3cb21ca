# 309. A rollback passes over a restore that is repeated days later

**Found by** a model that tested the fix of [257](257-rollback-after-cancel.md), which caused it.

**How it showed.** A bad schedule is undone by restoring a backup whose planning is on. The planner builds circuits. Over ten minutes later the same backup is restored again, and rolled back.
The rollback ends `done`, and lights the bad schedule's wiring.

**Cause.** `ends_with_repeat` applied its ten minutes only to a record that says `--keep-planning`. A restore's never does, though it turns planning on if the backup had it on.

**Fix.** It asks the log's entry whether the request pauses planning, which holds for schedules and restores alike.

**Cost.** None. No format changed.

**Test.** `Access.ARestoreThatKeepsPlanningIsNoRepeatADayLater`.
