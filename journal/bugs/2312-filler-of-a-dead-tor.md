# 2312. A filler whose far end had died kept its port

**Found by** a model that tested the traffic's paths. 24% dropped, though five live ToRs could have relayed.

**Cause.** Fillers went only on empty ports, and the circuits of a dead ToR yielded only to needs.

**Fix.** A side that is short of room disconnects its circuits to dead ToRs, unless a waiting change counts on their traffic.

**Cost.** The tester's case still dropped 2.2% on a busy machine, with one relay fewer. The tester also saw 11% drop beside live fillers that relayed nothing. That was not reproduced, and far ends are still drawn at random.

**Tests.** `Fillers.ThoseOfADeadTorAreReplaced`.

**Still open.** A live filler that relays nothing keeps its port. A later rehearsal shows one way to that, which may not be the tester's. Six of a receiver's seven possible far ends have their rotor ports drained, and the filler comes from one of those: 8% drops. With the seventh as the only choice, nothing does. The first of these cases of `test_a_filler_comes_from_a_tor_that_the_traffic_can_reach` is expected to fail.
