# 3270. A trial passed in a pause that other racks filled

**Found by** a model that tested the clients and the fix of [3217](3217-a-trial-outlasted-its-queues.md).

**How it showed.** Three ToRs sent bursts of 450, 450, 450 and 1,500 ms, and 18 others sent in between. A drain's trial saw the queues grow through a short burst, and passed in the pause. Each long burst then dropped 22 Gb/s.

**Cause.** The fix of 3217 counted the growth down whenever the fabric's total was high, whoever sent it.

**Fix.** Growth is forgotten only after a whole window in which the queues did not grow, and every pair sent at its peak. When traffic ends for good, its peaks are forgotten and the trial can end, which is what the seeds of 3217 need. The same rule mends [3290](3290-a-trial-passed-as-a-burst-began.md).

**Not built.** These were rejected by reading, and not measured.

- Judging only the senders whose queues grew. Trials hear the sum of the queues, and a row is passed on for its buffer only when that moves by a quarter or has stood. One sender's traffic can also fill another's queue.
- Judging those that sent while the queues grew. Growth is still seen early in the pause, so that takes in the racks that fill it.
- A margin below the peak. A queue that grows slowly is emptied by a dip as slight as its overload.

**Cost.** If rates vary at all, a trial whose queues have grown for a window lasts five seconds, as it did before 3217. On 120 seeds of `bench/search/changes.py` from 50560, 53 of 54 harmless changes still ended within 4 s. Seed 50567 did not. The same one case was left dropping.
`fault_sim` passes its first 5,000 seeds, and all but one of 10,000 from 3270001. Seed 3271357 does not settle within a second, like those of [3218](3218-four-seeds-settle-late.md), and gives the same log without this fix. Its circuits are still resting then, for a reason that was not traced.

**Test.** `test_no_trial_forgets_that_the_queues_grew`, which failed before. The finder's script now passes, rehearsed and live.
