# 3007. A restore kept a drain that had ended long before the backup

**Found by** a model that tested the operator's tools.

**How it showed.** A backup was restored onto a log that was over 512 requests older. The log's drain stayed, and so a job of the backup lost its reservation.

**Cause.** The merge wanted to find the drain and its `undrain` in the backup's history of 512 records.

**Fix.** A backup that has had every request of the log gives the drains and settings outright. Otherwise, a side that remembers the drain's id from before its history begins has the later word.

**Cost.** None. If both have dropped the drain's record, and each has requests that the other lacks, the drain stays and the note names it. That is the safe side, as the part may be off.

**Test.** `Restores.AMuchLaterBackupEndsADrain...` in `tests/controller/restore_test.cpp`.
