# 3180. After a restart with other links, a job had half of its circuits, and none was dark

**Found by** a model that tested the operator's tools. `duplex` was turned off and `link_gbps` halved in one restart.

**Cause.** A new leader left a job alone if it had the right number of circuits. The old link's other half made up the count.

**Fix.** It is left alone only if each of its circuits is one that its rates call for.

**Cost.** A new leader sorts each job's links once.

**Test.** `OtherEquipment.NoCircuitThatAJobNoLongerNeedsStandsInForOneThatItDoes`, seen to fail without the fix.
