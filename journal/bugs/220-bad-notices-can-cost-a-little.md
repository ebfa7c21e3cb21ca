# 220. Notices that are mostly bad can cost a little (open)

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

**Cause.** Not found. A likely one is that a wrong guess takes an idle circuit whose pair then returns.

**Fix.** None has been tried.

**Test.** `test_notices_that_are_mostly_bad_cost_no_bytes_on_any_trace` makes the original comparison on each of 20 seeds, and is expected to fail. Seed 1 alone would pass or fail with any small change to the planner.
