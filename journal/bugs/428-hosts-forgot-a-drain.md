# 428. Hosts forgot a drain that was done

**Found by** a model that tested the core.

**How it showed.** A collector was cut off while a rotor spine was drained. Then a follower, the other collector and three of four switches died, and the first collector came back. The hosts sent over the drained spine again.

**Cause.** A host obeys earlier orders than its own if they keep coming for over a lease, since that is how a lost log looks. The leader withheld its orders, as it could not rule out a forced resume. The collector was heard by a leader, and so not cut off, and went on offering what it had from before the drain.

**Fix.** The collector already said whether a leader had lately given it its orders, but only hosts with empty folders listened. Now orders that are old in this sense never displace later ones.

Having the leader give its orders all the same was not tried: a log that a forced resume gave up may lack a drain.

**Cost.** None.

**Test.** `KeptOrders.ACollectorThatNoLeaderGivesOrdersCannotInsistOnItsLastOnes`.
