# 192. After 512 rotations, a second restore left out its backup's credentials

**Found by** a model that tested access, backups and upgrades.

**How it showed.** Monday's backup was restored into empty replicas, then Tuesday's. A token that was issued between them was missing, and a rotated one had neither value.

**Cause.** A keyring did not know whether it had forgotten a revocation, so a restore distrusted any list that was half full.

**Fix.** It now knows, and until when (bug 191). The guess is gone.

**Cost.** None beyond that of bug 191.

**The corner that this left.** With over 1,024 revocations between the two backups, Tuesday's had forgotten some, and a token of Monday's that was among them stayed.
A restore already revoked a token that the backup had seen issued and lacked. But it looked in the history, whose 512 records end long before the revocations do.

Now, if the backup has forgotten revocations, a token that it lacks is revoked when it was issued before the last of those, or by a request whose id the backup remembers.
If the log's own history no longer has the issuing, the token is revoked unless the two logs share no request. The restore names those tokens.

That last rule can end a good token: one that a restored log issued over 512 requests before a second restore. Telling the two apart would take a date on each credential, and so a new format.

**Tests.** `Keyrings.ALaterBackupAddsItsTokensHoweverManyWereRevokedButNoneThatTheNewLogRevoked`, `Backups.ALaterOneEndsTokensWhoseRevocationsItHasForgotten`.
