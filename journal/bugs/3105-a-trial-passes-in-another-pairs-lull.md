# 3105. A trial passed in another pair's lull

**Found by** a model that tested the [trials](../try-before-removing.md). With the traffic of 2308, one pair paused for a second around the drain. In 14 of 29 cases up to 1% then dropped for good, as before there were trials.

**Cause.** Only the resting circuit's own pair was watched for a lull.

**Fix.** A trial counts only the time in which the whole fabric has its traffic: see [when a trial counts](../when-a-trial-counts.md).

**Wrong guesses.** The first form compared the total with the peaks that the estimate uses. Those leave out a pair whose circuit the policy has taken in the pause, so that pause went unseen.
And not all of the 14 cases were the drain's doing. Some drop with no drain at all, which is part of [3115](3115-drops-outlast-a-failed-trial.md).

**Test.** `test_no_trial_passes_in_the_lull_of_another_pair`, which failed before. It now excuses a case that also drops without the drain.
