# 2314. Placement counted absent racks as relays

**Found by** a model that tested traffic's paths.

**How it showed.** `cluster init` accepted 16 installed ToRs of 64, and losing one machine then left half of the pairs no path.

**Cause.** The check took the fabric at its final size.

**Fix.** `cluster init`, `cluster split` and growth share one check, in which absent ToRs are down.

**Cost.** Some placements that were accepted are refused.

**Test.** `tests/e2e/test_cluster_folders.py`, which failed on 0.7.0.
