# 3200. After a restore onto an old disk on which a schedule ran, `backup` refused its file for good

**Found by** a model that checked a record of requests.

**How it showed.** After a forced resume on that disk and a restore, `backup` would not replace the file that had just been restored.

**Cause and fix.** Those of [3179](3179-restore-onto-a-running-schedule.md): the log called the schedule replaced, where the backup had it done.

**Cost.** None.

**Test.** `Copies.ABackupThatWasRestoredOverARunningScheduleMayBeReplaced`. It was written after the fix; the tester's form failed before it, and passes now.
