# 334. `compare` named as best a candidate that left 99% of the traffic without circuits

**Found by** a model that tested rehearsals and reports.

**How it showed.** Eight pairs sent from time zero, and a ninth briefly. A schedule that wired only the ninth beat `adaptive`, with no need shown as never met.

**Cause.** The fix of [237](237-steady-traffic-passed-limits.md) gave the needs of time zero to the limits. The ranking saw them only if there were no others.

**Fix.** The ranking takes the missed share with those needs first, and then without. Needs never met include them, in the table too.

**Cost.** On a short trace, a cold start can decide between candidates that are otherwise close.

**Test.** `test_the_best_candidate_does_not_neglect_the_needs_that_begin_with_the_trace` in `tests/e2e/test_true_verdicts.py`.
