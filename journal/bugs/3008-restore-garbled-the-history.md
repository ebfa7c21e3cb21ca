# 3008. A restore onto a much older log garbled the history

**Found by** a model that tested the operator's tools.

**How it showed.** `history` listed the oldest requests as the newest, or lacked all that the restore had brought back.

**Cause.** Each of the log's records that the backup lacked was taken for a later one, though the backup may just have dropped it. A full history took nothing in.

**Fix.** The log first drops the records that the backup has, and those older than the backup's oldest. Restores that 0.7.0 logged replay as they did, so that replicas agree on the numbers.

**Cost.** None.

**Test.** `Restores.AMuchLaterBackupEndsADrain...` in `tests/controller/restore_test.cpp`.
