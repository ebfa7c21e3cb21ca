# 137. Stopped agents of real ToRs made `status` report pairs with no path

**Found by** a model that tested the clients and connectors.

**How it showed.** Three of eight Linux agents were stopped. All 56 pairs still connected, and the first trouble was "16 pairs of ToRs with no static or rotor path".

**Cause.** The count took a silent agent for a dead relay, on generated static wiring that such a cluster does not have.

**Fix.** With real ToRs the count is 0, in the one function behind `status`, the results and the check of drains. That check had the same mistake, and could refuse to drain a real ToR.

**Cost.** None.

**Test.** `PathView.RealToRsForwardWithoutTheirAgents`.
