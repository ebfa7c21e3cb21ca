# 2414. A broken static link stopped a circuit, and nothing said so

**Found by** a model that tested the connectors.

**How it showed.** 0 of 10,551 datagrams crossed a lit circuit, and `status` was healthy.

**Cause.** A packet reaches the rules only once its next hop has answered. Only a missing interface was reported.

**Fix.** A static interface with no carrier is a trouble, and so is a dead next hop to a circuit's end. A ToR with no working static interface tells the leader that it has lost those spines.

**Cost.** The traffic is still lost until routing avoids the link. Taking packets before the next hop is resolved would take them before the egress firewall, which is bug 2410.

**Test.** `LinuxDriverTest.NamesAStaticLinkThatIsBrokenAndCountsItsSpinesAsLost`, `LinuxDriverTest.NamesADeadNextHopToACircuitsEnd`.

**Still open.** Traffic that is routed to a dead static link is lost beside its lit circuit. `test_a_lit_circuit_carries_what_is_routed_to_a_dead_static_link` is expected to fail.
Neither way out was built. A neighbour entry of our own would hide the dead next hop from the ToR's routing. A second set of rules at `postrouting`, for interfaces with no egress chain, needs its own tables of circuits and leases.
