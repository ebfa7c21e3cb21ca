# 55. A circuit with a smaller MTU swallowed large packets

**Found by** a model that tested the clients and connectors.

**How it showed.** With jumbo frames on the always-on network only, large datagrams were lost once their pair had a circuit, with no error to the sender.

**Cause.** The route, and so the path MTU, is that of the static interface. The rules divert a packet after that check.

**Fix.** See [receivers.md](../receivers.md). A packet that is longer than the MTU of either end stays on its static interface. The manual now names the MTU.

**Cost.** nftables sees a merged TCP packet's whole length, and not its segments'. So where the MTUs differ, most bulk TCP stays off the circuit. Where they do not, there
is no such rule.

**Tests.** `LinuxDriverTest.KeepsPacketsThatAreTooLargeForEitherEndOffTheCircuit`, and the lab.
