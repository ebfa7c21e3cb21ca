# 3055. A slow refusal of a password stopped lit circuits

**Found by** a model that tested the drivers' fixes.

**How it showed.** A device that took 1.5 s to refuse a stale password had all its circuits stopped at each retry.

**Cause.** Since the fix of bug 2401 a late probe counts as a loss of power, and a probe logs in.

**Fix.** While a probe with a login is slow, the driver also makes calls with no login, and takes their answers as signs of life.

**Cost.** A short-lived thread for each such probe. A server that is as slow to refuse calls with no login still has its circuits stopped.

**Test.** `test_a_password_that_is_refused_slowly_stops_no_circuit`.
