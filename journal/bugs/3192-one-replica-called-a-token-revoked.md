# 3192. One cut-off follower made every refusal call a good token revoked

**Found by** a model that tested the fix of bug 3160.

**How it showed.** A token was issued while a follower was cut off. The leader refused a reservation for want of a port, and the command gave the reason `credential`.

**Cause.** The client replaced any refusal if any replica had turned the token away.

**Fix.** It never replaces a leader's answer. Without one, it blames the credential only if most replicas turn it away, and otherwise adds a remark.

**Cost.** None.

**Test.** `test_a_replica_that_has_not_heard_of_a_token_leaves_the_leaders_reason` in `tests/e2e/test_named_tokens.py`, seen to fail first.
