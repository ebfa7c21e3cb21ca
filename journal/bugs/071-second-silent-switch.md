# 71. A second silent switch was not avoided

**Found by** a model that tested the data path. The journal knew of the collectors.

**How it showed.** With two of four switches frozen, a need waited 255 ms, against 35 with one. A host stayed stale if its collector and the three that it asked were all cut off from the leader.

**Cause.** Two caps. At most a quarter of the switches could count as stalled, so that a leader with a slow network would not blame them all. A host asked only three collectors, to save connections when there is no leader.

**Fix.** The first cap stood in for evidence that can be had: past it, the leader asks every switch, and blames the late ones once another has answered. The need now waits 55 ms, as it tries each silent switch for 20.
A host asks every collector in turn, ever more slowly, down to one a second.

**Cost.** One heartbeat to each switch for each stall past the quarter. During a long outage of the controllers, each host ends up connected to every collector.

**Tests.** `FourSwitches.ANeedPassesOverThreeThatAreSilent`, `StallWatchTest.MoreAreStalledOnceAnotherHasAnsweredARollCall`, `Reporter.SearchesEveryCollectorForOneThatHearsTheLeader`.
