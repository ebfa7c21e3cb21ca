# 3264. The end of any restore called another backup's open requests done

**Found by** a model that tested the operator's tools. The fix of [3203](3203-open-request-ended-replaced-after-a-restore.md) caused it, and no release had it.

**How it showed.** A backup with an open schedule was restored, and then an earlier one that lacked the schedule. Its repeat was `done`, though its circuit had never committed.

**Cause.** The end of a restore closed every open request of the archive, whichever backup had brought it.

**Fix and cost.** Those of [3263](3263-a-restore-called-a-dark-request-done.md): each request is judged by its own circuits.

**Test.** `RestoredRepeats.TheRestoreOfAnotherBackupDoesNotFinishARequest`, seen to fail first.
