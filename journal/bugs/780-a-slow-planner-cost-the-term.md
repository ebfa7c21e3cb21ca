# 780. New settings cost the leader its term while the planner was slow

**Found by** a model that tested overload. With the planner's thread slowed, `fabric apply` caused an election in 10 of about 20 tries.

**Cause.** New settings replace the planner, and destroying one joined its thread in the leader's loop. A plan longer than the election timeout then stopped the heartbeats. A deposed leader stalled in the same way.

**Fix.** A planner that is dropped hands its thread to `RetiredThreads`, where another thread waits for it. Only the end of the process waits for those.

**Test.** `BusyThreadedPlanner.IsDroppedWithoutWaitingForItsThread`. The tester's own script confirmed the fix.
