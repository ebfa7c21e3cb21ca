# 3201. A restored drain of a part that was off waited for as long as the traffic lasted

**Found by** a model that tested the fix of [3014](3014-relaying-tor-drained.md), which caused it. No traffic was lost.

**Cause.** The restore commits during a halt, so the planner that hears of the wait is new. It cannot tell whether the part died before the drain, and so asks for room.

**Fix.** The leader leaves out of the wait what is off when it checks the restore: a ToR whose host is gone, or a spine or port that the hosts have lost. At first a stale host counted too, which caused [3212](3212-a-stall-freed-restored-drains.md).

**Cost.** None was measured. The first form of the fix cost traffic, in 3212.

**Open.** So a ToR that is off can wait again, if its host does not yet count as gone when the restore is checked, as in the test's halt.

**Test.** `RestoredDuringAHalt` passes for a spine, and is expected to fail for a rack. The spine's case was not run without the fix.
