# 2404. Flows were lent to a relay with no route

**Found by** a model that tested the connectors.

**How it showed.** 57 of 200 flows got nothing through.

**Cause.** A relay offered itself by its forwarding settings alone.

**Fix.** A relay looks up its route, link and next hop to every rack, and tells senders which are broken. Withdrawing the whole relay was simpler, but one dead rack would then have ended all relaying.

**Cost.** Eight bytes in each intake. Racks share 64 bits, so beyond 64 ToRs a broken route bars some sound ones. A change confirms the relay's incoming circuits again.

**Test.** `LinuxDriverTest.ARelaySaysWhichRacksItHasNoRouteToAndIsLentNothingForThose`.
