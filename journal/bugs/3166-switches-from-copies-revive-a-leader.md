# 3166. Switches that are put back from copies can revive replicas that were given up (open)

**Found by** reading, while the fix of [243](243-half-the-switches-on-one-machine.md) was undone. The manual admitted it, and the known issues did not.

**How it shows.** A resume is forced while the old majority still runs. One switch of two is then put back from a copy that is older than the resume, and the other falls silent. The old replicas take a request, which the survivors' log lacks.

**Cause.** The old replicas and that switch hear just what a cluster hears that was never forced and has lost one switch. Promise 4 says that such a cluster serves.

**What could be tried.** A collector that heard the successor already ends those replicas' reads (bug 2818). It could veto their requests too, which narrows the case without closing it. Closing it means asking more than half of the switches from the start.

**Test.** `TwoSwitches.NorDoesAnOldCopyWhileTheOtherIsSilent`, an expected failure.
