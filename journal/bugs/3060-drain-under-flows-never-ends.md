# 3060. Under light flows, a drain never ends

**Found by** a model that tested the fixes of planning.

**How it shows.** With `flows` at a fifth of the load, the drain of one of 16 demand-aware spines waits until it is forced. On a smaller fabric `cluster restart` gives up too. 0.7.0 takes 0.3 s, and drops nothing.

**Cause,** by reading. The fix of 2301 wants room for each pair's peak. A flow sends as fast as it can, so its peak is high, though it would only slow down on a narrower path.

**Open.** No fix has been tried. The fix of 2301 stays, since a drain that waits loses nothing, and the old bug dropped traffic for good. A trial with the circuit still lit would tell the two apart.

**Test.** The expected failure `test_a_drain_of_one_spine_ends_under_light_flows` in `tests/e2e/test_drain_peaks.py`.
