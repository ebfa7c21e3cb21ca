# 2139. A spare with an unadopted folder never started

**Found by** a model that tested the core.

**How it showed.** After new credentials and the adoption of each voter's folder, no spare that had ever run could replace a voter.

**Cause.** Its folder still named the old cluster, and nothing opened it until the spare was needed.

**Fix.** When a leader calls a spare that is no voter, its supervisor renames such a folder. The spare needs nothing of it. Adopting spares along with a voter would have reached only that machine.

**Cost.** The old folder stays until an operator deletes it.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0.
