# 64. A leader that was cut off from the switches or collectors kept leading

**Found by** a model that tested the data path.

**How it showed.** Every schedule was refused, or a hot pair got no circuit, for as long as the cut lasted, though the other replicas
reached everything.

**Cause.** Only the replicas had a say in who leads.

**Fix.** While a switch or collector is silent, the leader has each voter try them all, four times a second, as it does itself. It hands
over to one that has reached more for a whole second.

Stepping down blindly would be simpler, but would change leaders for ever while a switch is really down. "More" is a strict order, so the
lead settles even if each replica misses something. A dying node is forgotten by both sides within that second, so it moves nothing.

**Cost.** While a node is silent, each replica sends each switch and collector four small messages a second.

**Tests.** `tests/sim/succession_test.cpp`.
