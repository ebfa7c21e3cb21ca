# 2312. A filler whose far end had died kept its port

**Found by** a model that tested the traffic's paths. 24% dropped, though five live ToRs could have relayed.

**Cause.** Fillers went only on empty ports, and the circuits of a dead ToR yielded only to needs.

**Fix.** A side that is short of room disconnects its circuits to dead ToRs, unless a waiting change counts on their traffic.

**Cost.** The tester's case still dropped 2.2% on a busy machine, with one relay fewer. The tester also saw 11% drop beside live fillers that relayed nothing. That was not reproduced, and far ends are still drawn at random.

**Tests.** `Fillers.ThoseOfADeadTorAreReplaced`.

**A live filler that relayed nothing** also kept its port. Six of a receiver's seven possible far ends had lost a rotor port, the filler came from one of those, and 8% dropped.
A side that overflows now looks at its fillers every eight moves' time. It gives up one whose far end lacks a rotor port or has full rotors, but only for a free one with room. That costs the filler one dark time.
Drawing far ends by room from the start was not done, since it would change every filler of fabrics that have no such trouble.

`test_a_filler_comes_from_a_tor_that_the_traffic_can_reach` failed before. Whether this was the tester's 11% is not known.
