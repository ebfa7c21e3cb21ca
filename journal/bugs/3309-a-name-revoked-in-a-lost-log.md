# 3309. A restore revives a name that only a lost log had revoked (open)

**Found by** a model that read the fix of [3260](3260-a-restore-revived-a-revoked-name.md), of which this is what is left.

**How it shows.** Every log is lost. The new log issues a name another token, and revokes it. That log is lost too, before any restore or backup. A restore of the first log's backup then brings back the name, with its first token.

**Cause.** Only the log keeps a revoked name. The other processes keep the revoked token, and nobody has revoked the first.

**Not tried.** A name in each revocation would mend it. That changes the keyring's format in every process's folder and on the wire, and there was no time to test such a change.

**Cost.** None, as it is open.

**Test.** `ReissuedName.StaysRevokedThoughThatLogIsLostToo` is expected to fail.
