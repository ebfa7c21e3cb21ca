# 248. A gateway was not ready while a drained switch was off

**Found by** a model that reviewed the fixes, as a lead. It repeated on real processes.

**How it showed.** In a cluster with gateways, a spine was drained and its switch killed. `cluster wait` then named every gateway, and exited 1. `cluster restart` waits for the same.

**Cause.** A gateway is ready once it is connected to every switch, and knows nothing of drains.

**Fix.** It says which switches it lacks. The command, which has the drains from the leader, excuses those that are drained.

**Cost.** A list in a gateway's answer.

**Test.** `tests/e2e/test_gateway_readiness.py`.
