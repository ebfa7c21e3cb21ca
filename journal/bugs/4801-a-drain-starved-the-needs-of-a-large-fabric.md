# 4801. A drain starved the needs of a large fabric

**Found by** timing each part of a plan, in rehearsals of `drift` at 4,096 ToRs. Earlier releases judged removals in the same way.

**How it showed.** While one demand-aware spine was being drained, 40% of all needs were never met, against none without the drain. One plan took up to 126 ms of processor time, and on `squeeze` 2.2 s.

**Cause.** The planner judged removals between needs. It stopped at its limit of work only between two circuits, and one circuit's estimate reads the peaks of the whole fabric.

**Fix.** [The judge has its own thread](../judge-on-its-own-thread.md).

**Test.** `test_needs_during_changes.py`, and `SlowJudge.HoldsUpNoNeed`.
