# 390. Three seeds of the fault simulation failed

**Found by** the fault simulation, on `f9b0dd94`. Seeds draw other runs once the code changes, so replay them at that commit, with `build/fault_sim --first SEED --seeds 1 --verbose`.

| Seed | Check | What it says |
|---|---|---|
| 51350 | Promise 2 | A replica vouches for a disk that lacks an entry which it acknowledged |
| 115448 | Convergence | A schedule committed, but was never carried out |
| 156921 | Convergence | A request was reported done, but has not been carried out |

**Cause.** The first was a fault of the check, [395](395-log-check-counted-a-stray-record.md). The other two were one bug of the product, [394](394-released-target-undid-a-later-step.md).

**Fix and tests.** See those. With both fixes and no other change, all three seeds pass.
