# 302. Replicas that are put back from a copy revive a token, after 1,024 revocations (open)

**Found by** a model that tested the newest fixes.

**How it showed.** An operator's token was revoked, and 1,040 rotations of other tokens followed. Every replica's folder was then put back from a copy that was made before the revocation.
The other processes kept their folders. `status` was healthy, and the revoked token issued a new operator. With 80 rotations it was refused.
The manual says that revocations hold in this case, and gives the limit of 1,024 only for lost disks.

**Cause.** The other processes remember the last 1,024 revocations, and until when they have forgotten. `Keyring::revoke` takes that time in, but keeps every token that the old log lists.
A restore distrusts a backup that is older than that time. Nothing does so for an old log.

**Fix.** None has been tried.

**Test.** `test_replicas_that_are_put_back_revive_no_token_...` in `tests/e2e/test_credential_recovery.py`, which is expected to fail.
