# 3104. An outage freed a drain that trials held (partly open)

**Found by** a model that tested the [trials](../try-before-removing.md). A host or switch restarted while a harmful drain was held, and 1.2 Gb/s then dropped for good, as before there were trials.

**Causes, by reading.** A broken circuit went untried. And the outage's drops were taken for usual, and hid the trial's own.

**Fix.** After a failed trial, a broken circuit waits. Once the fabric has been seen clean, drops become usual only over spans of four seconds.
That costs a harmless change several seconds where drops come in rare bursts. Forgetting the usual drops after one clean window was tried first, and cured no case.

**Open.** An outage that is under way at the first trial still passes for usual. So may one that straddles two long spans.

**Test.** `test_an_outage_frees_no_harmful_drain`. An earlier form of it failed without the fix. Its last case is expected to fail.
