# 782. `status` missed a slow planner

**Found by** a model that slowed the planner's thread sevenfold. It lit a fifth of its usual useful circuits, and no trouble was shown.

**Cause.** Only work that was left over counted as overload. One quick plan lifts the limit on work, so the next ones finished everything, up to 112 ms late.

**Fix.** A turn of the thread also counts once it has lasted half a dark time, or at least 5 ms, and rows wait for it.

The first draft counted every row that was planned 5 ms after it came. That includes the wait for a core, so an idle cluster on a busy machine could have been called overloaded.

**Tests.** `HeldThreadedPlanner.*`. The first library that slowed the thread is lost. With that of `bench/overload`, 100 times as slow at 6,000 needs a second, 2 of 7 statuses showed overload before and 2 of 4 after, which is too few to tell.
A planner whose turns stay under 5 ms shows nothing: at 31,000 needs of 30 ms a second, 83% had a useful circuit, against 95% at half that rate.
