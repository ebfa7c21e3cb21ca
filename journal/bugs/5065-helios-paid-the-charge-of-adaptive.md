# 5065. In rehearsal, `helios` paid twice what its planning costs

**How it showed.** Its direct shares fell when the charge for a unit of planning was tripled to match live leaders. Only `adaptive` had been measured.

**Cause.** `adaptive` works in short turns with cold caches, and takes in rows for each. `helios` solves for milliseconds on end. [Measured](../rehearsal-costs.md#what-helios-costs), its unit takes 30 ns, and it was charged 60.

**Fix.** It has a charge of its own. `IsChargedOneAndAHalfStepsForAUnitOfWork` failed without that.
