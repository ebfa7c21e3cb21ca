# 192. After 512 rotations, a second restore left out its backup's credentials

**Found by** a model that tested access, backups and upgrades.

**How it showed.** Monday's backup was restored into empty replicas, then Tuesday's. A token that was issued between them was missing, and a rotated one had neither value.

**Cause.** A keyring did not know whether it had forgotten a revocation, so a restore distrusted any list that was half full.

**Fix.** It now knows, and until when (bug 191). The guess is gone.

**Cost.** None beyond that of bug 191.

**What is left.** With over 1,024 revocations between the two backups, Tuesday's has forgotten some. A token of Monday's that was among them stays, as does any
whose revocation is on no disk. The test first asked for more, and failed there.

**Test.** `Keyrings.ALaterBackupAddsItsTokensHoweverManyWereRevokedButNoneThatTheNewLogRevoked`.
