# 347. `force-resume` showed a revoked replica's key, and said to switch a good controller off

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** Replica 0 was removed and revoked from another machine. In the folder that `cluster init` wrote, every forced resume was then refused, though it had four good keys.

**Cause.** The command showed the first key that the cluster file did not call spare, and tried no other.

**Fix.** With several keys, it passes over each that any replica refuses as revoked. So do `restore` and `status` when they fall back on a replica's key.

**Cost.** One more handshake with each replica. A silent replica adds 200 ms, or 2 s if all are silent.

**Test.** `test_a_forced_resume_passes_over_the_revoked_key_of_a_removed_replica` in `tests/e2e/test_credential_recovery.py`.
