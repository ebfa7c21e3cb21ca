# 2814. `status` missed a mild overload

**Found by** a model that [slowed the planner](../promises-of-0.7.0.md#overload-on-real-processes). It lit a fifth of its usual circuits, and no status said `overloaded`.

**Cause.** The planner had to be behind for over half of the time. But one that is too slow skips the demand that has passed meanwhile, and so was behind in only a quarter of its turns.

**Fix.** After each spell the count goes on rising for four times as long, up to 50 ms. So frequent spells add up, and a rare long burst does not.

**Cost.** The trouble ends up to 50 ms later.

**Test.** `OverloadWatch.*`, which was not run on the old code.

**The elections** in three of five runs were at a load average of 135 with a timeout of 30 ms, and with no run at full speed beside them. The planner has its own thread, and the same page shows that stalls of 700 ms on it
caused none at a timeout of 200. So I take them for the machine's, but did not show it.
Two runs of `bench/overload/overload.py --live 35` at a load average of 62, one of them before the fix, had no election. That overload was not mild, and every status showed it.
