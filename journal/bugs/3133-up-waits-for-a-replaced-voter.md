# 3133. `up` stopped a cluster that waited for an operator

**Found by** a model that tested the operator's tools.

**How it showed.** A first voter had been removed, and every log was lost. `up` said nothing for two minutes and then stopped every process, so `replica force-resume` found no replica.

**Cause.** It took any advice to start a replica for a sign that it had asked too early, even of a replica that it would never start.

**Fix.** It waits only for voters that the cluster file starts, or that the supervisor has called.

**Cost.** None.

**Test.** `test_up_asks_for_a_resume_though_a_first_voter_no_longer_starts` in `tests/e2e/test_cluster_folders.py`. The tester's form of it was seen to fail.
