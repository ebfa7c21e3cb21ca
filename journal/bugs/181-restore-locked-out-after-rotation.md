# 181. After a rotation, the runbook for lost disks locked the operator out

**Found by** a model that tested access, backups and upgrades.

**How it showed.** With `operator` rotated, `operator.pem` deleted and all data lost, `restore` was refused. With `viewer` rotated too, `status` said that no replica answered.

**Cause.** `restore` showed a replica's key only if the log listed no operator, and a log that has heard of nothing lists the original. `status` never did.

**Fix.** `restore` also shows that key if the backup lists the operator's token, and the log has neither listed nor revoked it. `status` shows it if the folder's files are turned away,
and there is no leader or the log has issued no token. Otherwise it says that the credential is revoked.

**Not taken.** Showing the replica's key whenever a command is turned away. A revoked token would then seem to work in the cluster's own folder.

**Cost.** The history names such a restore "(the cluster)". A token that was rotated after the backup still needs `credential issue --as-replica`.

**Test.** `test_the_runbook_for_lost_disks_works_after_the_folders_credentials_were_rotated`.
