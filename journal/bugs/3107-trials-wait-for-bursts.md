# 3107. Trials hold a harmless drain under changing traffic (open)

**Found by** a model that tested the [trials](../try-before-removing.md). It is a regression. Under `bursts`, a drain of two spines outlasted the traffic, where it took 0.35 s. Under other changing traffic it took 5.3 s.

**Cause, by reading.** A trial waits for a pair whose burst has moved on.

**Tried.** Asking for load in only a third of the window cured one case of moving hot spots, and stays. Not asking the estimate again about a resting circuit did not cure the bursts, and was undone.

**Test.** `test_a_harmless_drain_ends_under_bursts` is expected to fail.
