# 2804. One `committed` request was missing after a forced resume (refuted as a new bug)

**Found by** a model that read bug 393. Its record was lost, so its file could not rule out that the new generation had lost a commit of its own, made just before the survivors were cut off.

**The test.** `AfterAResume` in `tests/sim/switch_quorum_test.cpp` makes that very case. Two survivors of five are paused, killed or powered off 0.1 to 13 ms into a pin, and the three that were given up return.
In all 24 cases the pin is there afterwards if it was called `committed` or `done`, and absent if it was refused.

**From the code.** An entry of the new generation commits only on a majority of the survivors. A replica that was given up has an earlier generation in its last entry, so `judge` calls its log behind, and once it has heard the new one, `left_behind` bars it from any election that is not forced.
Only another forced resume can then lose the entry.

**A wrong guess.** The first form of the test froze the survivors before they had elected anyone. Then those given up returned, acknowledged the pin, and lost it when the survivors woke.
That is the documented price of starting replicas that were declared gone: they serve until the survivors have. It gives the same answers as the cause in bug 393, and the checker allows for both.
