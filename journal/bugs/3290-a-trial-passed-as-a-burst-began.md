# 3290. A trial passed as the next burst began

**Found by** a model that read the rule while it fixed [3270](3270-a-trial-passed-in-a-filled-pause.md).

**How it showed.** In a rehearsal of that bug's traffic, with short bursts of 300 ms and nothing in the pauses, the drain ended and each long burst then dropped 22 Gb/s.

**Cause.** Growth shows only some way into a burst, while the pause is still in the window. The fix of 3217 counted the earlier growth down in that time, so growth of little more than a window was forgotten. That is by reading, and was not traced.

**Fix and cost.** Those of 3270: the window without growth must be whole and unbroken.

**Test.** The second case of `test_no_trial_forgets_that_the_queues_grew`, which failed before.
