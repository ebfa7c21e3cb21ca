# 384. `up` showed a revoked replica's key, waited two minutes, and stopped a working cluster

**Found by** a model that tested the fix of 347, which missed it.

**How it showed.** Replica 0 was removed and revoked from another copy of the folder. After `down`, `up` started a cluster that took schedules, found every process not ready, and stopped them all.

**Cause.** `up` showed the first replica's key. The fix of 347 left it out, on the wrong guess that the folder of `up` is always the one in which replicas are removed.

**Fix.** Nobody can judge a key before the replicas run. So `up` starts with the first, and waits again with another once a replica has refused it.

**Cost.** None.

**Test.** `test_up_passes_over_the_revoked_key_of_a_removed_replica` in `tests/e2e/test_credential_recovery.py`.
