# 3080. The cluster's connections took circuits once an address had moved

**Found by** a model that tested the operator's tools.

**How it showed.** After a device got another address, a port's failure lost 413 datagrams, as its report went into the dead circuit. That is bug 2413 again.

**Cause.** A Linux ToR read the addresses once, at its start.

**Fix.** A thread reads both files twice a second, and looks names up again after a second for each host. A new address reloads the rules.
No address is dropped before the agent restarts: a switch agent keeps its device's old one until its own restart, and a name with changing answers would otherwise reload the rules for ever.

**Cost.** One thread, and about one look-up a second on each ToR of a cluster that uses names.

**Tests.** `test_connections_to_new_addresses_stay_off_circuits`, seen to fail first; `LinuxDriverTest.KeepsTheClustersOwnConnectionsOffCircuits`.
