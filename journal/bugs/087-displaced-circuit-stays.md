# 87. A displaced circuit survived a change of leader

**Found by** a model that tested the core.

**How it showed.** With 1 to 2 lit, one step connected 3 to 2, and the next 3 to 4. The leader changed before either had its stage. The schedule ended `done` with 1 to 2 still there.

**Cause.** The log's target keeps only each port's last change. Once 3 was turned to 4, nothing said that 1 had been displaced. Only the first leader's planner knew.

**Fix.** When the target gives up a receive port, its present sender joins the target, to be disconnected. Steps from 0.5.0 keep their old meaning, by a flag in the entry, or replicas that replay them would differ from those with a snapshot.

**Cost.** One byte a step.

**Test.** `ADisplacedCircuitGoesThoughTheLeaderChangesFirst` in `tests/sim/schedule_steps_test.cpp`.
