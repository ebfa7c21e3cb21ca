# 3071. A recording stretches a burst over a host's stall

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** An emulated host stopped for 1.8 s. A burst of 2 ms was recorded as 0.6 s or more, so a pair had 1.6 to 4.7 times the bytes offered, with no note. 0.7.0 does the same.

**Cause.** Probably `StepRates::expire`, which ends a silent source's rates at the present time, and not at the source's own end. This comes from reading the code.

**Fix.** None yet: the bug is open.

**Test.** `test_a_host_that_stalls_in_a_burst_is_recorded_with_no_more_than_was_offered` in `tests/e2e/test_recorded_stalls.py`, a strict expected failure.
