# 53. A circuit swallowed its pair's IPv6

**Found by** a model that tested the clients and connectors.

**How it showed.** With Linux ToRs set up as the manual said, no IPv6 connection got through once the pair had a circuit. `status` was healthy.

**Cause.** The manual asked for IPv6 to be off on circuit interfaces, so that Linux would send nothing into dark links. Linux then also discards the IPv6 that
arrives. The sender diverted both families, and knew nothing of its receiver.

**Fix.** See [receivers.md](../receivers.md). IPv6 stays on the always-on network unless the receiver takes it, and a note in `status` says why. The manual now shows how to turn it on.

The guess that no link-local address means no packets was wrong: a router still sent two multicast reports when the interface came up, with `arp off` or
`multicast off` too. The table now drops IPv6 multicast that leaves by a circuit interface.

**Cost.** One more hook on each diverted packet, and a rule for each limit.

**Tests.** `LinuxDriverTest.KeepsAFamilyThatTheReceiverRefusesOffThatCircuit` and `SaysWhatEachInterfaceCanReceiveAndWhy`; the lab.
