# 2405. The driver's mark misrouted a tunnel

**Found by** a model that tested the connectors.

**How it showed.** With VXLAN and a `fwmark 1` rule, 0 of 20 packets reached rack 1, even after the agent had stopped.

**Cause.** The mark carried each lookup's result to the next rule, and stayed on the packet. Relayed packets were marked too, before routing.

**Fix.** No rule writes the mark. [The design](../what-a-linux-tor-diverts.md) has the alternatives.

**Cost.** A packet's destination is looked up two to six times, where it was once. `nft list` no longer shows those lookups.

**Test.** `LinuxDriverTest.LeavesEveryPacketsMarkAlone`.
