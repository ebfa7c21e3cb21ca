# 3160. `cluster wait` gave up on a good token

**Found by** a model that tested the fix of bug 3122.

**How it showed.** Two of three replicas started with disks from before the token, and the third five seconds later. The wait had called the token revoked by then.

**Cause.** That fix believed a majority, which need not have a leader. A handshake refuses an unknown token as it does a revoked one.

**Fix.** Every replica that the cluster file starts must refuse. Any that knew the token would have told the others.

**Cost.** While a replica is down, a wait with a revoked token takes its whole timeout.

**Test.** `test_a_wait_outlasts_replicas_that_have_not_heard_of_its_token` in `tests/e2e/test_named_tokens.py`, seen to fail first.
