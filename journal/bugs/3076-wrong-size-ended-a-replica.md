# 3076. A replica whose fabric file had the wrong size exited

**Found by** a model that looked for what else could end a replica, after bug 2105.

**How it showed.** With more ToRs than the log was ready for, each replica exited as it was elected. With fewer, each exited as it read the log. `status` could say only that they were missing.

**Fix.** One that is too large is elected as usual, but takes no office. One that cannot read the log applies no more, writes no snapshot and stands in no election. Both stay up, and give the reason to `status` and to each request.
The first need not hand over, since processes of different sizes do not connect. `up` still fails with the reason and leaves nothing running.

**What failed.** The second kind first left consensus altogether. The leader then fell silent before the others had read the log, and they advised a forced resume.

**Cost.** Such a replica no longer picks up a corrected file by crashing. It needs a restart, as the other processes that read that file always did.

**Tests.** `Growing.ReplicasWhoseFileHasTheWrongSizeStayUpAndSayWhy`, seen to fail first, and `test_up_names_a_size_...` in `tests/e2e/test_cluster_folders.py`.
