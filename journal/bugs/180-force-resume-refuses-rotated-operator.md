# 180. force-resume refused an operator whose token had been rotated

**Found by** a model that tested access, backups and upgrades.

**How it showed.** `operator` was rotated, and the token copied over `operator.token`. Every command worked but `replica force-resume`, which said that the credential was revoked.

**Cause.** The command shows a replica's key, but names the operator behind it, and always named `operator.pem`. Replicas with empty disks also know of the revocation, and not of the new token.

**Fix.** It names `operator.token` if the replica accepts that. A replica that lists no operator at all, as with an empty disk or a damaged `keyring`, goes by the replica's key alone.
The refusal that is left names `--token-file`.

**Not taken.** Never refusing, since the replica's key is the proof. A test promises that a folder whose only operator is revoked is refused, and it stays.

**Cost.** One more handshake for each forced resume.

**Test.** `test_a_forced_resume_passes_over_a_revoked_file_to_the_rotated_token`, and the runbook's test of bug 181.
`CredentialTest.OnlyAReplicasKeyForcesAResume` had used a keyring with no credential to stand for a revoked operator. It now has another operator, and checks the empty one too.
