# 3309. A restore revived a name that only a lost log had revoked

**Found by** a model that read the fix of [3260](3260-a-restore-revived-a-revoked-name.md), of which this is what was left.

**How it showed.** Every log is lost. The new log issues a name another token, and revokes it. That log is lost too, before any restore or backup. A restore of the first log's backup then brought back the name, with its first token.

**Cause.** Only the log kept a revoked name. The other processes kept the revoked token, and nobody had revoked the first.

**Fix.** Every revocation keeps its name. A restore revokes the backup's token of a name if the cluster knows of a revocation under that name which the backup lacks.

**A wrong guess.** That this needs a new format for keyrings. Each revocation already had a field for the name, which was cleared when the name was revoked, and which nothing read. What earlier releases stored there is a true name too, so their keyrings open unchanged.

**Cost.** Up to 64 bytes for each revocation. A name that 0.8.0 or earlier revoked is not in its keyring, so only a log can know of it.

**Tests.** `test_a_name_that_only_a_lost_log_revoked...` in `tests/e2e/test_backups.py`. `ReissuedName.StaysRevokedThoughThatLogIsLostToo` was the expected failure, but no fix could have passed it: the simulator passes no keyring between processes. It now hands the replicas what the others would have kept. `Access.ANameThatWasRevokedAndIssuedAgainBeforeTheBackupComesBack` holds the other side.
