# 36. `notices token --replace` revoked nothing

**Found by** a model that tested access and files.

**How it showed.** After `credential rotate scheduler`, the command exited 0. The replicas refused its new token, and went on taking the current one.

**Cause.** It only wrote a file, which counts only while the keyring lists the original `scheduler`. It did not sync the folder either.

**Fix.** It reads the keyring first, from the leader or from what the replicas have kept in the folder. If the file no longer decides, it rotates or issues
`scheduler`. If it cannot tell, it changes nothing and fails.

**Cost.** On several machines, `--replace` needs a running cluster.

**Tests.** `test_replacing_the_schedulers_token_works_after_a_change_of_that_credential` in `tests/e2e/test_revocation.py`.
