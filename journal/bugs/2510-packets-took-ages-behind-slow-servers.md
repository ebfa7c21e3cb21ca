# 2510. The packet engine was 30 times slower if links outran the servers

**Found by** a model that tested rehearsals.

**How it showed.** `compare` with `link_gbps = 400` had not ended after 80 s. A twentieth of its trace took 12 s for 400,000 packets.

**Cause.** Flows that wait at their servers want relays and static spines, though the ToR holds no packet for them. For every packet, each of 48 idle uplinks checked the route of each of 63 destinations.

**Fix.** A ToR keeps the set of destinations for which it may have a packet, and uplinks ask only those. No packet's way changes.

**Cost.** Two more sets for each ToR.

**Test.** None asserts speed. The first case now ends in 38 s on a crowded machine.
