# 207. Revoking a removed replica's key blocks growth to five voters

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A dead replica was removed and its key revoked. The fifth voter then waited for it to store its removal, and the message said to start it. A revoked spare could also be added.

**Cause.** Growth waits for each former voter that has not stored the end of its membership, and a revoked one can never connect.

**Fix.** Only in part. `replica add` refuses a revoked replica. The revocation, the refused `replica add` and `status` say that only a clone can grow further. Replicas can still be replaced.

**Not taken.** Refusing the revocation until the replica has been run: a stolen machine's key makes operators, so nothing may hold up its revocation.
No longer waiting for a revoked voter: two old disks know nothing of the revocation, so with that replica rebooted they are the second case of `../stale-membership.md`.
That was judged by reading, and not tried in the model.

**Open.** Such a cluster of three stays at four voters until it is cloned.

**Test.** `Access.ARevokedFormerVoterCannotBeAddedAndGrowthThatWaitsForItNamesTheClone`, whose last check is expected to fail.
