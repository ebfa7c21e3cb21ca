# 220. Notices that are mostly bad can cost a little

**Found by** a model that reviewed the changed tests.

**How it shows.** A test required that notices of which two thirds are wrong or late miss no more than no notices do. It failed after the fixes of [bug 75](075-faults-seen-once.md),
and now adds up five traces, so that a gain on one can cover a loss on another.

These are rehearsals of `training` at 32 ToRs, as in that test. A gain is the fall in the missed share, in points; the share itself is 7 to 9%. To tell a trace's own loss from the luck of the spines chosen,
its ToRs were also renumbered in ten ways. "Before" is a build from just before those fixes, and "after" has other changes as well.

| | Before | After |
|---|---|---|
| Seeds 1 to 20, mean gain | 0.17 | 0.17 |
| Seeds that lose | 6, 9, 13, 20 | 1, 6, 8, 9 |
| Largest loss | 0.085 | 0.145 |
| Seed 1, the test's own, renumbered | Mean 0.03; 3 of 10 lose | Mean 0.04; 5 of 10 lose |
| Seed 6, renumbered | Mean -0.07; all 10 lose | Mean -0.03; 6 of 10 lose |

So the fixes made nothing worse that these runs can show, and seed 1 had passed by luck. But seed 6 lost under every numbering, so not every loss is luck. The manual does not
promise a gain.

**Cause.** Not the guesses, as was thought. The job loses trust within half a second, and gains 0.3 points until then. The loss came afterwards, evenly, at 0.06 points a second.
With the notices cut off at 0.7 s it was gone. Each notice is a write to the log, and a stage waits for such a write to commit. That added 0.25 ms to the median retarget and 1.1 ms to p99, for notices that lit nothing.
The higher bar beside guesses was another suspect, but it lapses within 2 s and the loss did not.

**Fix.** While the planner has staged something in the last second, a distrusted job's notices wait for a stage's write: up to 20 ms, and never over half of their lead, so that the job can regain trust.
Withdrawals, calls of several messages, and anything behind which another request waits, go at once.

| Seeds 1 to 20 | Mean gain | Seeds that lose |
|---|---|---|
| Before | 0.17 | 1, 6, 8, 9 |
| Held, unless a notice starts within 40 ms | 0.30 | None |
| Held for half of the lead at most | 0.33 | None, nor any up to 60 |

**Cost.** Such a job's calls take up to 20 ms longer. Seed 6 gains only 0.02, which is within the luck of the spines chosen, so a change to the planner can still tip it.

**Test.** `test_notices_that_are_mostly_bad_cost_no_bytes_on_any_trace` makes the original comparison on each of 20 seeds.
