# 3071. A recording stretches a burst over a host's stall

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** An emulated host stopped for 1.8 s. A burst of 2 ms was recorded as 0.6 s or more, so a pair had 1.6 to 4.7 times the bytes offered, with no note. 0.7.0 does the same.

**Cause.** A feeder gives up on a host that is silent for a lease, and restates its rates once the host answers. The host ended the old rates only then, or when it found the feed silent, so
whatever burst was on as the batches ceased went on across the gap. The first guess was `StepRates::expire`, but that serves only flows in an emulated host. It was `EarlyBatches`.

**Fix.** A feed's rates end with its last read. A host also tells how long it stood still beyond a lease, and `record` counts that as unheard, so the note says that traffic is missing.
A feed now counts as silent from when its last batch came, or a backlog that is read in parts would leave holes.

**Cost.** Steady traffic is no longer bridged over the part of a stall that outlasts a lease. The host refused that traffic.

**Test.** `test_a_host_that_stalls_in_a_burst_is_recorded_with_no_more_than_was_offered` in `tests/e2e/test_recorded_stalls.py`, which was the expected failure.
