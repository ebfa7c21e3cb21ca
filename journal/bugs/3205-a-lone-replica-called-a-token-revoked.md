# 3205. One lagging replica of three, with the others down, called a good token revoked

**Found by** a model that tested the fix of [3192](3192-one-replica-called-a-token-revoked.md).

**Cause.** That fix compared the replicas that refused with those that answered.

**Fix.** It takes most of the replicas that the cluster file starts. `status` had the same mistake, and now goes by the same rule.

**Cost.** Without a majority, a revoked token gets that refusal, with a remark about the token.

**Test.** `test_one_replica_of_three_does_not_call_a_token_revoked` in `tests/e2e/test_named_tokens.py`. The tester's form of it was seen to fail, and so was its line on `status`.
