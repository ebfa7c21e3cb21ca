# 3107. Trials held a harmless drain under changing traffic

**Found by** a model that tested the [trials](../try-before-removing.md). It was a regression. Under `bursts`, a drain of two spines outlasted the traffic, where it took 0.35 s. Under other changing traffic it took 5.3 s.

**Cause.** A trial waited for a pair whose burst had moved on.

**Fix.** It waits for the fabric's total instead: see [when a trial counts](../when-a-trial-counts.md).

**What failed.** Not asking the estimate again about a resting circuit did not cure the bursts. Nor did ending the wait for a pair once the estimate came to vouch for it, since peaks pile up and it never did.

**Test.** `test_a_harmless_drain_ends_under_bursts`, which failed before.
