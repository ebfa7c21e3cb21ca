# 3208. A restore took `done` from any backup, for a schedule that was never lit

**Found by** a model that tested the fix of [3179](3179-restore-onto-a-running-schedule.md), which caused it. No release had it.

**How it showed.** Another cluster's backup, which had a schedule under the same id, cut this cluster's short, and the client was told `done`. So did a backup of 0.7.0, which calls open requests done.

**Cause.** That fix took the backup's word on any request with the same id.

**Fix.** It takes it only from a backup of this release that has had all of this log's requests, or lists the very record of that one.

**Cost.** With a backup of 0.7.0, such a schedule ends `replaced`, as it did in that release.

**Test.** `Copies.ABackupOfAnotherRunOfASchedule...`. It was not seen to fail; the tester's two cases were, and pass now.
