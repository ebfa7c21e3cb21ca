# 784. The restart of a static switch dropped spread traffic

**Found by** a model that tested restarts. 16 ToRs on three rotors and three static spines lost 2 GB each time. 0.6.0 has it too.

**Cause.** Spread traffic beyond the rotors was held only against sums: the sender's own uplinks, and the fabric's mean with the hops of three static spines. Two have longer routes, and load some links far more.

**Fix.** Such a sender must also fit in the [estimate of all traffic](../room-beside-relays.md), which keeps a margin on static links.

**Test.** `RestartingBesideRelays.AStaticSwitchIsNotSpareIfOnlyTheMeanOfTheOthersHasRoom`.
