# 37. A restore into empty replicas revived a revoked token

**Found by** nobody: the manual knew. It said both that a restore never undoes a revocation, and that one must revoke again after every disk is lost. A model that tested access showed it.

**How it showed.** A token was revoked after the backup. Every replica lost its disk. After the runbook, the token was an operator again.

**Cause.** Only the log knew of the revocation.

**Fix.** Every process now keeps the revocations that it hears of, and tells the replicas. A new log takes them in before it serves, and a restore adds only credentials that are not among them.
The runbook's last step is gone. The first plan was for switches to keep the lost log's whole keyring, and for a restore to ask for it. That would have let a switch's disk grant access,
where now it can only take access away.

**What no fix can cover.** A revocation that is on no disk that is left: when every machine's data is lost, or the replicas' before any other process has heard. Nor did 0.5.0 record which
tokens it revoked, so a backup from before such a revocation brings that token back into empty replicas. A backup taken after the upgrade does not.

**Cost.** A token that was rotated after the backup comes back with neither its old value nor its new. If it was the last operator's, the restore says to issue one with `--as-replica`.

**Test.** `test_a_token_that_was_revoked_after_the_backup_stays_revoked_when_every_log_is_lost`.
