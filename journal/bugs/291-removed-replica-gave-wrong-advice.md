# 291. A removed replica advised giving up voters that were running

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** The voters lost their disks while a removed replica still ran. `status` said to "name them all" to `force-resume`, which refuses replicas that answer.

**Cause.** That replica has the best log, so `status` shows its refusal, which allowed only for voters that are gone.

**Fix.** It says to force a resume if the voters have lost their data, and to name only those that are gone. That keeps its log.

**Cost.** None.

**Test.** `test_a_removed_replica_that_outlives_the_voters_disks_...` in `tests/e2e/test_recovery_on_machines.py`.
