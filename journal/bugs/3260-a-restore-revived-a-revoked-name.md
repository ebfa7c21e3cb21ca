# 3260. A restore made a revoked name an operator again

**Found by** a model that tested the operator's tools.

**How it showed.** Every log was lost. A name was issued a new token, the backup was restored, and later the name was revoked. A second restore listed it as an operator again, and its first token worked.

**Cause.** A revocation is of a token, and the new log had never had the backup's. The first restore passed over that token, as its name was taken, and kept no trace of it. One restore was enough if the issue and the revocation both came before it.

**Fix.** If the log has had a request about a name, and the backup has not, the restore revokes the backup's token of that name, and says so. The log already kept the last request about each listed name beyond its history. It now keeps that of the last 1,024 revoked names too, in the same list. Past that many, no credential comes back anyway.

**Not chosen.** Revoking a token whose name is taken mends only the first order. A name in each revocation would change the keyring's format in every process's folder.

**Cost.** Of two backups of unrelated logs, the second's token is revoked even if it is the newer. That name must then be issued again.

**Tests.** `ReissuedName.*` in `tests/sim/access_test.cpp`, both seen to fail first.

**A test that counted on the bug.** That of [419](419-reissued-name-spared-a-revoked-token.md) issued and revoked a name, restored a backup, and required that the name was back, as its first step. It now requires that the name is not. `Backups.ATokenIsNotDatedByAnIssueThatWasRevoked` holds the rule that it can no longer reach. A second reader agreed that the old step was wrong, but found this a little less strict: nothing now shows that `KeyringKeeper` asks that rule.
