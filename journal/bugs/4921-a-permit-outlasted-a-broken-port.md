# 4921. A permit outlasted a broken port

**Found by** a model that tested [the judge](../judge-on-its-own-thread.md), by reading what a verdict names as its basis. No release had it.

**How it showed.** A drained circuit had got its replacement, and the judge was granting the permit to remove it. The replacement's port then failed, or its ToR lost its link to that spine.
The planner knew, and removed the drained circuit all the same, which left the pair with none. It takes a fabric of over 256 ToRs, and a fault within the one turn that grants the permit.

**Cause.** A verdict was void after a change of the static and rotor links, or of a whole spine. Single ports of demand-aware spines were left out.

**Fix.** The planner and the judge both count such news. It ends the permits in hand, and voids a verdict that went by another count. So a port that flaps in every turn holds changes up for as long, as a static link does.

**Test.** `SlowJudgeOfADrain.DoesNotCountOnACircuitThatHasBrokenSince` breaks the circuit after each number of turns, in both ways. Both failed at turn 30 without the fix.
