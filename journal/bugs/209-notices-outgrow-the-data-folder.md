# 209. Notices make a data folder several times its usual size

**Found by** a model that tested the core.

**How it showed.** Two jobs replaced 900,000 notices three times each. The log files took 75 MiB beside a snapshot of 24, where the manual said 10 MiB.

**Cause.** Notices are in the log, and no snapshot is taken until it frees as much as it writes. So each log file grows past the size of the state.

**Fix.** None; the bug is open, and no fix was tried. The manual now gives the size. To keep the log at 10 MiB, a replica would write all waiting notices again for every few MiB of new ones, while the leader
takes notices only at a trickle. Shrinking the spare file would save half at most.

**Cost.** None.

**Test.** `TheLogFilesKeepTheirSize` in `tests/sim/notice_delivery_test.cpp`, which is expected to fail.
