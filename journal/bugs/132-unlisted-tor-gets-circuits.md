# 132. A ToR with no `tors.toml` was sent traffic by circuit

**Found by** a model that tested the clients and connectors.

**How it showed.** While the agents of a running cluster were restarted one by one to read a new `tors.toml`, a restarted ToR could not reach one that had yet to restart.

**Cause.** The stand-in driver has no rules, and so drops what circuits bring, but passed for a working receiver.

**Fix.** See [receivers.md](../receivers.md). The stand-in takes nothing. The script that first showed it waits for the circuit to carry traffic, which it now never does. A copy that waits for the circuit to be lit passes.

**Cost.** None.

**Tests.** `test_without_emulation_only_demand_aware_spines_have_processes`.
