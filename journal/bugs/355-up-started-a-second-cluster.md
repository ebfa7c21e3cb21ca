# 355. `up` beside `cluster serve --data` started a second cluster from old data

**Found by** a model that tested the operator's tools.

**How it showed.** `up` found every port taken, wrote new ones to `cluster.toml`, and started every process again on the folder's old data. A pin was gone, and a revoked token worked.

**Cause.** As in [308](308-down-said-that-nothing-runs.md), it looked only at the folder's lock. It replaced ports without asking who held them.

**Fix.** It first asks at each node whose port is taken, with the check that `down` and `cluster clone` now share. It starts nothing if a process of this cluster answers. A paused process cannot, so silence on both of a node's ports counts too.
A port that another program or a clone holds is replaced as before.

**Cost.** About a second if a silent program holds a port. A copy of a running cluster's folder can no longer be started beside it: use `cluster clone`.

**Test.** `test_up_starts_no_second_cluster_beside_a_service` in `tests/e2e/test_starting.py`.
