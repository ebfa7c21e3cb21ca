# 2116. A clone of old data lacked later writes

**Found by** a model that tested the core.

**How it showed.** `cluster clone` of data that had been gathered before the last run exited 0.

**Cause.** Copies of all voters agree with each other, however old they are.

**Fix.** A leader's answers say where in its log the last request is. Changes, `status` and `cluster wait` note that in the folder, and `clone` refuses data that ends before it. The last note wins, not the highest, so that a cluster which was put back on purpose can be cloned.

**What failed.** `status` first noted the last committed entry. That refused data which lacked only an election, as an existing test showed.

**What is left, and why no fix is possible.** A folder knows nothing of a run during which none of its commands was used. The cluster is stopped, so the folder and the copies are all that `clone` can read, and they are the same whether or not that run took place.
Refusing them would refuse every clone. `clone` now replays the log and prints its last request, for the operator, who may know of a later one.
The expected failure asserts that the later run changed no byte of the folder.

Witnesses outside the folder only narrow the case, and were not built:

| Witness | Why not |
|---|---|
| The replicas' memos, or a note in memory from each command | They are on other machines. On one machine, they would refuse the clone of a folder whose copy had been run as an experiment |
| The switches' folders | They would need a sync for each request, and speak only once the clone runs, after the old data has been replaced |

**Cost.** One small write, with no sync, for each of those commands.

**Test.** `tests/e2e/test_cluster_folders.py`, which failed on 0.7.0.
