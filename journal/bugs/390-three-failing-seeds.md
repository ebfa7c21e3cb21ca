# 390. Three seeds of the fault simulation fail, for causes not yet traced (open)

**Found by** the fault simulation, on `f9b0dd94`. Seeds draw other runs once the code changes, so replay them at that commit, with `build/fault_sim --first SEED --seeds 1 --verbose`.

| Seed | Check | What it says |
|---|---|---|
| 51350 | Promise 2 | A replica vouches for a disk that lacks an entry which it acknowledged |
| 115448 | Convergence | A schedule committed, but was never carried out |
| 156921 | Convergence | A request was reported done, but has not been carried out |

**Cause.** Not known. Each may be a bug of the product or a fault of the trial, and earlier failures of such runs were of both kinds. None has been shown on real processes.

**Test.** None but those seeds, which CI does not reach.
