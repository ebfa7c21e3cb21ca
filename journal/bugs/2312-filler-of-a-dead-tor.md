# 2312. A filler whose far end had died kept its port

**Found by** a model that tested the traffic's paths. 24% dropped, though five live ToRs could have relayed.

**Cause.** Fillers went only on empty ports, and the circuits of a dead ToR yielded only to needs.

**Fix.** A side that is short of room disconnects its circuits to dead ToRs, unless a waiting change counts on their traffic.

**Cost.** The tester's case still dropped 2.2% on a busy machine, with one relay fewer. The tester also saw 11% drop beside live fillers that relayed nothing. That was not reproduced, and far ends are still drawn at random.

**Tests.** `Fillers.ThoseOfADeadTorAreReplaced`.
