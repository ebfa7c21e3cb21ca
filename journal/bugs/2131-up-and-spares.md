# 2131. `up` mishandled spares

**Found by** a model that tested the core.

**How it showed.** `up` kept the lost port of a spare that voted, so no leader was elected. With 15 or 16 replicas it wrote a cluster file that it refused.

**Cause.** Spares' ports were passed over, as a spare may be running. Two spares were added whatever the limit.

**Fix.** `up` asks whether the spare is what holds the port, and adds only the spares that fit.

**Cost.** None.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0. Also `tests/e2e/test_cluster_folders.py`.
