# 6. A restore undid a schedule without being told to

**Found by** a model that tested the core.

**How it showed.** A backup was taken while a schedule waited for its `--at`. The schedule ended `done`. `restore`, without `--undo-later`, then took its circuit away.

**Cause.** The guard compared request ids. The backup listed the schedule's id, as it had committed, but held none of its steps.

**Fix.** A backup names the schedule that was running, and the guard counts that one as lacking, whether it has finished since or still waits. `backup` and `restore` both
say that steps are missing. In a log that is restored from such a backup, a repeat of the schedule ends `replaced`.

Putting the steps into the backup would also have fixed it. But a schedule can have 8 million changes, and a restore weeks later would replay steps whose time had passed.

A backup of 0.5.0 does not say what was running. There the guard refuses if a schedule is running now, or if planning is paused and the wiring has changed. It cannot tell a
finished schedule with `--keep-planning` from the planner's own moves.

**Cost.** One field in a backup.

**Test.** `Backups.AScheduleThatWaitedIsNotUndoneUnasked`.
