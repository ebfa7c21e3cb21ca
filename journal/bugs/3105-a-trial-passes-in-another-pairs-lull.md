# 3105. A trial passes in another pair's lull (open)

**Found by** a model that tested the [trials](../try-before-removing.md). With the traffic of 2308, one pair paused for a second around the drain. In 14 of 29 cases up to 1% then dropped for good, as before there were trials.

**Cause, by reading.** Only the resting circuit's own pair is watched for a lull. Watching all pairs would worsen [3107](3107-trials-wait-for-bursts.md), so the two need one fix. None was tried.

**Test.** `test_no_trial_passes_in_the_lull_of_another_pair` is expected to fail.
