# 312. With 3 ms syncs, the recording of a dense plan rehearses to times that are 6 µs off (open)

**Found by** a model that tested the fix of [263](263-recording-of-dense-plan-differed.md). The bug is older than that fix.

**How it shows.** With `disk_sync_us = 3000`, and steps at 100,000, 103,200 and 103,250 µs, two circuits come up 6 µs sooner when the recording is rehearsed.
The manual excepts only commits that take over half the dark time, which is 5 ms. Of 220 random runs with syncs of 0.5 to 3 ms, 4 differed, all at 3 ms.

**Cause.** Not traced. 6 µs is one `message_us`. By reading, a step yields to a stage for at most 6 ms, and two commits in a row take longer.

**Open.** No fix has been tried.

**Test.** `test_the_recording_of_a_dense_plan_gives_the_same_circuits_with_slower_disks`, which is expected to fail.
