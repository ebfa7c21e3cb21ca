# 263. The recording of a dense plan rehearsed to other times

**Found by** a model that tested the rehearsal commands.

**How it showed.** With two steps 100 µs apart, a circuit came up 0.3 ms sooner when the recording was rehearsed.

**Cause.** The fix of 117 makes a stage wait for the entries ahead of it, but not for later ones. A step that came due meanwhile went into the log first, and the stage's commit waited for that sync.

**Fix.** Such a step lets the waiting stage go first. It waits at most half of the time after which a late step moves the later ones, so a slow disk does not stretch the plan.
Of 150 random dense plans, 101 differed before, and none does now.

**Cost.** A step that is less than a commit behind another starts up to one commit later. Where a commit takes longer than that bound, about half the dark time, the times can still differ by one sync.

**Test.** `test_the_recording_of_a_dense_plan_gives_the_same_circuits`. The tester's script passes.
