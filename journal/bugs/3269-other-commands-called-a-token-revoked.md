# 3269. A lagging replica still called a good token revoked in other commands

**Found by** a model that tested the fix of [3205](3205-a-lone-replica-called-a-token-revoked.md).

**How it showed.** The only replica that ran had missed a token's issue. `cluster restart`, `demand` and `notices send` said that the token had been revoked, or was never issued.

**Cause.** They share a probe that the fix of 3205 had missed.

**Fix.** The probe goes by the same rule: only most replicas can call a token revoked. The commands still stop, since the token may be, and say that too few replicas answer to judge it.

**Cost.** None.

**Test.** `test_one_replica_of_three_does_not_call_a_token_revoked`, whose new lines were seen to fail first.
