# 204. A restore brought in drains that did not fit an acknowledged growth

**Found by** a model that tested the core.

**How it showed.** A new log acknowledged a growth to 18 ToRs, and then restored two drained ToRs. At that size they stranded 30 pairs.

**Cause.** The fix of bug 19 checked `drain` against the growths ahead, but a restore is a second way to add drains.

**Fix.** A restore that adds a drain of static or rotor paths makes the same check, and the leader announces the same pause for it.

**Cost.** Such a restore is `invalid` in that log, since a growth is never withdrawn. Restore first, and grow afterwards.

**Tests.** `ARestoreBringsNoDrainsThatDoNotFitAGrowth` in `tests/sim/growth_test.cpp`.
