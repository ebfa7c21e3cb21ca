# 376. `capacity` missed a narrow band of lighter loads that drop

**Found by** a model that tested rehearsals and reports, and repeated by another.

**How it showed.** In 3 of 113 searches on random traces of 8 ToRs, a load 7 to 11% below the answer dropped too much, with no warning. The worst dropped six times the limit.

**Cause.** Drops can jump as the load falls, since the policy then plans other circuits. Such bands were 1 to 4% wide, and lighter loads were tried 5% apart.
Those trials also ended at the first load that needs no circuits, though one trace dropped more with circuits than without.

**Fix.** They are 1% of the answer apart, and go on for at least nine. The three answers fell from 0.738, 1.72 and 1.18 to 0.627, 1.59 and 1.09.

Checking for the end at each step, and from the first, took 97 rehearsals of `squeeze` instead of 60, and left one of the three.
As with [115](115-capacity-above-a-failing-load.md), no finite search rules out a band between two loads that it tried.

**Cost.** A search under a policy takes over twice as long. At 64 ToRs, `squeeze` took 60 rehearsals and 16 core-seconds instead of 26 and 7, and `drift` 55 and 9 instead of 26 and 4. Their answers did not change.

**Test.** `test_a_narrow_band_of_lighter_loads_that_drop_is_found` in `tests/e2e/test_capacity.py`.
