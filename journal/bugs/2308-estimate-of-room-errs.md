# 2308. The estimate of room errs on steady traffic (open)

**Found by** a model that tested the core. A drain let too many circuits go with nothing else amiss, and 0.1 to 1.8% dropped for good.

**Cause.** The estimate is never checked against what happens, as in 901 and 971. The two cases were not traced further.

**Open.** Judging by peaks does not help: the cases still drop 1.72 and 0.09%. No margin was tuned. The next thing to try is to rest a circuit while it is lit, and watch for drops before it goes.

**Tests.** `test_a_drain_drops_nothing_on_rotors_with_matchings_of_their_own` is expected to fail.
