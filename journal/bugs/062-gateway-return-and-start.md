# 62. A gateway's return dropped traffic, and a new host waited for a dead one

**Found by** a model that tested the data path.

**How it showed.** When a gateway came back, 4 GB were dropped while nothing failed. A host that restarted while its gateway was down had no path for 3 s.

**Cause.** The way home was the way out of a failure: hang up, and close every session. And a host that had never heard a gateway ignored refusals for 48 heartbeats, so that the hosts of a starting cluster
would not all crowd onto the first gateway.

**Fix.** Host and switch [hand over in order](../gateway-handover.md), and the old connection is closed half a second later. A new host tries another gateway as soon as its own refuses it, but for
those 48 heartbeats only its next two, which bounds the crowd. The scripts that first showed these now give 0 bytes and 0.04 s.

**Cost.** Three small frames for each switch at a return. At a cluster's start, a gateway may have three times its share of hosts for a second.

**Tests.** `GatewayTest.AHostReturnsHomeWithNothingLostOrReordered`, `GatewayChoice.ANewHostTriesAFewOthersAsSoonAsItsHomeRefusesIt`.
