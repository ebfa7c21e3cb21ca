# 2132. `demand` fell back on the folder's key

**Found by** a model that tested the core.

**How it showed.** `demand` answered with a revoked token, and with a scheduler's.

**Cause.** Only replicas are shown a named token first, and `demand` asks none.

**Fix.** With a token, it first has the replicas judge it. If none can be reached, the folder's key still serves, as `demand` needs no controller.

**Cost.** Two more handshakes with each replica.

**Test.** `tests/e2e/test_named_tokens.py`, which failed on 0.7.0.

**The rest, fixed later.** With no replica in reach, `demand` now shows the collectors only the token, and fails if one refuses it. `test_demand_has_its_token_judged_while_no_replica_runs` was seen to fail first.
