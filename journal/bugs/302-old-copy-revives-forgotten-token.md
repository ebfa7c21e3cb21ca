# 302. Replicas that were put back from a copy revived a token, after 1,024 revocations

**Found by** a model that tested the newest fixes.

**How it showed.** An operator's token was revoked, and 1,040 rotations of other tokens followed. Every replica's folder was then put back from a copy that was made before the revocation.
The other processes kept their folders. `status` was healthy, and the revoked token issued a new operator. With 80 rotations it was refused.
The manual says that revocations hold in this case, and gives the limit of 1,024 only for lost disks.

**Cause.** The other processes remember the last 1,024 revocations, and until when they have forgotten. `Keyring::revoke` takes that time in, but keeps every token that the old log lists.
A restore distrusts a backup that is older than that time. Nothing does so for an old log.

**Fix.** The time until which revocations are forgotten is that of a revocation. A keyring that neither lists that one nor has forgotten as much may list any revoked token, so `HeldKeyring::unlogged` names them all.
A process refuses them at once, and a leader logs their revocation. That also covers a forced resume from a replica that is as far behind.

**Not taken.** Sparing the tokens that the other processes still list. Their keyring is replaced by the leader's, so the doubt would have to be stored and passed on, and two lagging replicas could then end a good token.
Comparing with the keyring's last revocation, as a restore does: one revocation in the old log before it hears the others would hide the gap.

**Cost.** After such a loss every issued token must be issued again, as after the restore of so old a backup. A process that has missed 1,024 revocations, and hears so, refuses tokens until it has the new keyring. No format changed.

**Tests.** `test_replicas_that_are_put_back_revive_no_token_...` in `tests/e2e/test_credential_recovery.py`, `Keyrings.ALogThatHasGoneBackEndsItsTokens...` and `Keyrings.AProcessThatIsFarBehind...`.
