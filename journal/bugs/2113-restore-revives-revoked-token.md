# 2113. A revoked token was an operator again after a restore

**Found by** a model that tested the core.

**How it showed.** The power failed as a revocation was `done`, or the other processes' disks were full, and the replicas lost their disks. Or 0.5.0 had revoked the token after its backup.

**Cause.** Only the replicas had stored the revocation. And 0.5.0 kept no list of revocations at all.

**Fix.** Switches and collectors tell the replicas the latest revocation on their disks. A revocation or rotation is `done` once all have it, or after 200 ms, half of the demand-aware switches: a new log needs more than half.
A client that revokes itself keeps its connection until the answer. A restore names the tokens of a backup of 0.5.0, and takes them only with `--old-tokens`.

**Cost.** A revocation takes one more sync, or 200 ms while a switch or collector is down. With most switches' disks full it stays `committed`, and `status` says why.

**Tests.** `test_a_revocation_is_done_only_once_...` in `tests/e2e/test_kept_keyrings.py`, and `test_its_backup_goes_into_empty_replicas` in `tests/e2e/test_upgrade_from_0_5.py`.
