# 312. With 3 ms syncs, the recording of a dense plan rehearsed to times that were 6 µs off

**Found by** a model that tested the fix of [263](263-recording-of-dense-plan-differed.md). The bug is older than that fix.

**How it showed.** With `disk_sync_us = 3000`, and steps at 100,000, 103,200 and 103,250 µs, two circuits came up 6 µs sooner when the recording was rehearsed.
The manual excepts only commits that take over half the dark time, which is 5 ms. Of 220 random runs with syncs of 0.5 to 3 ms, 4 differed, all at 3 ms.

**Cause.** A step yielded to a waiting stage for half of the flight time, 6 ms. But that stage can wait for two commits: the entries ahead of it may queue behind a sync themselves.
The step then went into the log first, and the stage's messages left later than its recorded time says.

**Fix.** A step yields for up to the flight time less 1 ms, which covers two commits of half the dark time. Of 200 random dense plans with syncs of 0.5 to 4.7 ms, 68 differed before, and none does now.

**Cost.** On such disks a step of a dense plan can start up to 11 ms late, where it was 6. That does not move the later steps.

**Test.** `test_the_recording_of_a_dense_plan_gives_the_same_circuits_with_slower_disks`.
