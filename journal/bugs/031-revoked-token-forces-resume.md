# 31. A revoked token forced a resume

**Found by** a model that tested access and files. The case of a wiped replica was known from the journal.

**How it showed.** Replica 2 was cut off, and a token was revoked on the majority. With only that token, `replica force-resume 0 1` succeeded. When the network
healed, the revocation and a confirmed pin were gone.

**Cause.** A forced resume is the one change that no leader judges, and the replica that took it went by its own stale list.

**Fix.** The request is taken only over a replica's own key, which the command finds in its folder. It still names the operator's credential that it would have
shown, and a replica that knows that one to be revoked refuses. [A revocation that holds everywhere](../revocation.md) has the reasoning.

**Cost.** The command no longer works from a folder with only an operator's files.

**Tests.** `test_no_token_forces_a_resume_at_a_replica_that_may_have_missed_its_revocation` in `tests/e2e/test_revocation.py`, and
`CredentialTest.OnlyAReplicasKeyForcesAResume`.
