# 4962. On a crowded network, a heartbeat could wait a round trip on each side of a gateway

**Found by** [counting the packets](3317-a-crowded-start-is-sometimes-late.md#where-the-packets-go) of a crowded start. Hosts wrote to their gateways about 7 times a second, though the longest cycle there is 62 ms.

**Cause.** The cycles of 62 and 141 ms on the two sides of a gateway are meant to fit in `quiet_after_ms`. But each end also waited for the other's turn, so both cycles grew to a round trip.
At 165 ms, links kept falling silent, and no host was ever ready.

**Fix.** A host and a gateway write within 9/8 of their cycle, answered or not, as two replicas do.

**Gain.** At 5,500 packets a second, 13 of 14 starts were ready. With [4961](4961-a-jam-sent-every-packet-twice.md) alone, the one that was tried stayed stuck, as all did before. A wait of up to 125 ms was tried once, at 5,000, and left two processes short after 20 s.

**Cost.** These connections slow down less in a jam: to 14 writes a second each way, where it was 2. That matters more with more hosts, and only 20 were run.
An [earlier try](../taking-turns.md) of this was undone. Half of the heartbeats were then still left out, which may be why it did not help.

**Test.** `CrowdedClusterTest.LongTripsHoldAHeartbeatOnOnlyOneSideOfAGateway`.
