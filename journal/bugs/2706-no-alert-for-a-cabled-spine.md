# 2706. No alert named a lost device of a cabled spine

**Found by** a model that tested the core.

**How it showed.** Only `HeliostatUnhealthy` fired.

**Cause.** `HeliostatDeviceLost` asked whether any of the spine's devices could be reached.

**Fix.** It also reads the count of lost devices, and `HeliostatFailedFibres` is new.

**Cost.** None.

**Test.** `tests/e2e/alerts_test.yml`.
