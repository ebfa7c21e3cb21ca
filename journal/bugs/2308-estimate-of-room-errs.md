# 2308. The estimate of room errs on steady traffic

**Found by** a model that tested the core. A drain let too many circuits go with nothing else amiss, and 0.1 to 1.8% dropped for good.

**Cause.** The estimate is never checked against what happens, as in 901 and 971. The two cases were not traced further.

**What did not help.** Judging by peaks does not help: the cases still dropped 1.72 and 0.09%. Both then passed once after fixes to the emulation, such as 2454, but the estimate is unchanged. Of 349 fresh steady cases on 8 to 12 ToRs that dropped nothing before their drain, one dropped 0.013% after it. No margin was tuned.

**Fix.** The estimate is unchanged, but what it lets go is now [tried first](../try-before-removing.md), and kept if traffic drops. That file has the costs.

**Tests.** `test_a_drain_drops_nothing_among_many_pairs_of_few_tors` and `test_a_drain_drops_nothing_on_eight_busy_tors`, which were strict expected failures until the fix; and `tests/sim/trial_test.cpp`.
