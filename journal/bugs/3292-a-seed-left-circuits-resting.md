# 3292. One fault seed of 10,000 still had circuits resting after a second (open)

**Found by** `fault_sim`, on fresh seeds, while the fix of [3270](3270-a-trial-passed-in-a-filled-pause.md) was tested. It failed in the same way without that fix.

**How it showed.** Seed 3271357, in its trial of the leader's links: a target still had changes left a second after the last fault. The symptom is that of [3218](3218-four-seeds-settle-late.md).

**Cause.** Not traced. The seed passes now, but other fixes have given it another course, so that proves nothing. It fails at `f283e941`.

**Fix, cost and test.** None. No seed is known to show it on the present code.
