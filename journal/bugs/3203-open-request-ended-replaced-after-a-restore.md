# 3203. A request that was open in a restored backup ended `replaced`, and `backup` then refused its file

**Found by** a model that tested the fix of [3190](3190-a-backup-called-open-requests-done.md), which caused two of its three cases.

**How it showed.** The request was repeated during the halt, or after a later schedule had moved its circuit, or the restore went onto an old disk on which it still ran.

**Cause.** Nothing tied such a request to its restore. And a backup counted as holding a lost request even if it did not know how that had ended.

**Fix.** The repeat waits while the restore runs. Once the restore has committed all of its circuits, the log closes those requests as done. If it leaves any out, they count as undone. Only a request that a backup has as done can be lost from it. Closing them so caused [3263](3263-a-restore-called-a-dark-request-done.md), whose fix replaces it.

**Cost.** The end of a restore reads the remembered requests once.

**Test.** `LateRepeats.AScheduleThatWaitedDuringABackupWaits...`. It was not seen to fail; the tester's three cases were, and pass now.
