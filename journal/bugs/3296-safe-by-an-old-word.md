# 3296. Without collectors, `status` called a part safe while it carried traffic

**Found by** a model that checked a record of clients' requests.

**How it showed.** With both collectors dead, a drained ToR began to receive spread traffic, or the ToRs went back to a drained rotor as the other had died. Both stayed `safe`.

**Cause.** Reports that came straight from a host kept it fresh, but the leader took its progress only from collectors. So a word of any age passed for the present one. The same held for the spines that a host had lost, the hosts that it called off, and the loss of its counters.

**Fix.** Those reports already held the word. The leader now takes it from whichever report is newest, so it is as fresh as its host.

**Not built.** Ignoring an old word. Every drained part would then stop being safe whenever the collectors are away.

**Left over.** [3300](3300-safe-to-a-leader-that-hears-no-host.md).

**Cost.** None.

**Tests.** `WithoutCollectors.ADrainedTorIsSafeOnlyWhileItReceivesNothing` and `ADrainedRotorIsNotSafeOnceItIsUsedAgain`. Both failed without the fix.
