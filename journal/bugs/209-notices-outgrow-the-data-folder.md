# 209. Notices left a data folder several times its usual size

**Found by** a model that tested the core.

**How it showed.** Two jobs replaced 900,000 notices three times each. The log files took 75 MiB beside a snapshot of 24, where the manual said 10 MiB.

**Cause.** Notices are in the log, and no snapshot is taken until it frees as much as it writes. So each log file grows past the size of the state. Nothing shrank them afterwards.

**Fix.** Once little has been logged for a second for each 10 MB of state, a replica folds a long log into a snapshot even if that does not pay. It then leaves a stretched
log file at once, and makes it anew in the background when the next cycle is durable. With the same load on real processes, the log files were back at 5 MiB each
within 8 s. Without the fix they stayed at 24 and 51.

**What failed.** At first the stretched file stayed until the next write, up to a second later.

**Not taken.** Holding the log at 10 MiB during the burst too. A replica would write all waiting notices again for every 4 MiB of new ones. So while they stream in, the log is still as large as the state.

**Cost.** One more snapshot after a burst, and one for each `snapshot_every_kib` that a quiet cluster logs. Together they write at most 10 MB/s.

**Test.** `TheLogFilesKeepTheirSize` in `tests/sim/notice_delivery_test.cpp`. `RefusesAFolderOrAnyOneFileOfIt...` took `log-0` to hold records; it now tries each log file that is not blank.
