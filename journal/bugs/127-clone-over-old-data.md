# 127. A clone that was copied over the old data lost pins

**Found by** a model that tested the operator's tools.

**How it showed.** Copied as `rsync` does, the clone's `log-0` replaced the current log, and the stale `log-1` stayed. After `replica
adopt`, the cluster was healthy without its last pin.

**Cause.** The clone wrote only the files that it needed, and the old one had the higher cycle.

**Fix.** A clone writes every file of a replica, even the empty ones.

**Cost.** None.

**Tests.** `ACloneMayBeCopiedOverTheOldFolder` in `tests/consensus/founding_test.cpp`.
