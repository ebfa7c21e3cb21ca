# 3122. `cluster wait` and `cluster restart` took a minute to fail on a revoked token

**Found by** a model that tested the operator's tools.

**How it showed.** Both waited out their timeout, and then said that the cluster was not ready.

**Cause.** They took a refusal for an outage.

**Fix.** `restart` first asks the replicas, as `demand` does. `wait` may begin before the cluster runs, and a replica with an old disk refuses a newer token at first. So it gives up once every replica has refused for three seconds. My first form also required that no connection be open, but processes other than replicas let any token connect, and then ignore it.

**Cost.** One more handshake with each replica before a restart.

**Test.** `test_waits_end_early_on_a_revoked_token` in `tests/e2e/test_named_tokens.py`, seen to fail first.
