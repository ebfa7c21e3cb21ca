# 137. Stopped agents of real ToRs made `status` report pairs with no path

**Found by** a model that tested the clients and connectors.

**How it showed.** Three of eight Linux agents were stopped. All 56 pairs still connected, and the first trouble was "16 pairs of ToRs with no static or rotor path".

**Cause.** The count took a silent agent for a dead relay, on generated static wiring that such a cluster does not have.

**Fix.** With real ToRs the count is 0, in the one function behind `status`, the results and the check of drains. That check had the same mistake, and could refuse to drain a real ToR.

That fix knew real ToRs only by `--no-emulation`. A cluster from `up` that was given a `tors.toml` still reported 16 such pairs, so that file now counts too.

**Cost.** None.

**Test.** `PathView.RealToRsForwardWithoutTheirAgents`, and `test_stopped_agents_of_real_tors_...` in `tests/e2e/test_cluster_commands.py`.
