# 172. A step removed a pair's only lit circuit after its replacement had gone dark

**Found by** a model that tested the core.

**How it showed.** Step 1 built two pairs on spine 4, and steps 2 and 3 removed their old circuits. Switch 4 died between those two, and step 3 went ahead.

**Cause.** Once a removing step had found the earlier circuits lit, the leader forgot them, so that the next step need not go through them again.

**Fix.** It keeps them. Going through all of them at every step would take quadratic time, so it looks only where a switch gives cause: at its dark ports, at the hosts that it has lost,
and at the whole spine if that is out of service. A circuit that the planner has moved since no longer counts. A new leader reads the steps so far again, 65,536 changes in a turn.

**Cost.** A schedule now stops at its next removal when any circuit that it has built goes dark, even one of another pair, unless that step removes the dark circuit too.

**Test.** `DarkReplacement` in `tests/sim/outcomes_test.cpp`.
