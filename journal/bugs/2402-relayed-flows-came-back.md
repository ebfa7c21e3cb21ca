# 2402. Relayed flows came back to their sender

**Found by** a model that tested the connectors.

**How it showed.** 57 of 200 flows got nothing through, as the relay's static route led back through the sender. `status` was healthy.

**Cause.** The sender lent a packet again when it returned, or its kernel discarded it for bearing its own address.

**Fix.** Only packets from the rack's own networks are lent. When one enters by a static interface, the kernel at once stops lending for its destination, and the agent bars those relays for a minute. The relay cannot say this beforehand: it knows its next hop's address, but not which ToRs lie beyond.

**Cost.** Packets on their way take the detour once a minute. Those that the ToR itself made are lost: 5 in that case. Every relay that served the destination is barred, not only the one at fault. A ToR whose servers enter by a static interface lends nothing.

**Test.** `LinuxDriverTest.StopsLendingToARelayThatSendsItsPacketsBack`, `FirstHopsTest.KeepsFlowsFromARelayThatSentThemBackForAMinute`.
