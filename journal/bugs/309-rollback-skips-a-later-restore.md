# 309. A rollback passes over a restore that is repeated days later (open)

**Found by** a model that tested the fix of [257](257-rollback-after-cancel.md), which caused it.

**How it shows.** A bad schedule is undone by restoring a backup whose planning is on. The planner builds circuits. Over ten minutes later the same backup is restored again, and rolled back.
The rollback ends `done`, and lights the bad schedule's wiring.

**Cause.** `ends_with_repeat` applies its ten minutes only to a record that says `--keep-planning`. A restore's never does, though it turns planning on if the backup had it on.

**Open.** No fix has been tried. A rollback that gives the request's number is not affected.

**Test.** `Access.ARestoreThatKeepsPlanningIsNoRepeatADayLater`, whose last check is expected to fail.
