# 40. Replicas that were given up kept the lost credentials

**Found by** a model that tested access and files.

**How it showed.** Added again after a forced resume, they took a token that was not listed, and refused one that was.

**Cause.** A kept keyring gave way only to one with a later last change. The survivor's was older, and stayed so.

**Fix.** Keyrings are ordered by the generation of the log first. A revocation that the resume lost is logged again if any process remembers it. A lost issue
or rotation is undone. See [A revocation that holds everywhere](../revocation.md).

**Cost.** None.

**Tests.** `test_replicas_that_were_given_up_return_with_the_survivors_credentials` in `tests/e2e/test_revocation.py`, and
`Keyrings.AForcedResumeUndoesAnIssueAndARotationThatItLostButNoRevocation`.

**The first case.** Since [2816](2816-revoked-tokens-that-still-work.md), a rotation that a forced resume lost leaves its name with no token, and the first script expects the old one back. A copy requires that both are refused once the replicas have returned, and then issues the name again.
It fails on 0.5.0 and passes now. A first copy issued the name before they returned, and a second reader saw that this removed the trigger.
