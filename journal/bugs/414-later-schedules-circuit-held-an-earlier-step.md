# 414. A later schedule's dark circuit held up an earlier step

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md), which caused it.

**How it showed.** A schedule's only step waited for traffic. The next schedule moved another pair to a spine whose switch then died. The traffic ended, and the first removal never went.

**Cause.** A schedule's footing took in every waiting change of the target, whichever schedule had ordered it.

**Fix.** `Footings` knows which ports the running schedule's steps have named, and a footing holds only those. The steps are in a snapshot already, so no stored format changes.
That alone would still hold the first removal whenever the second schedule's own was withheld: see [415](415-second-waiting-removal-was-unguarded.md).

**Cost.** Two bits for each port while a schedule runs. A step that names the port of a waiting removal takes it over, so the earlier schedule's circuits no longer hold it.
That was already so once the removal was withheld, and it is how an operator works around a dead switch.

**Tests.** `StepsOfTwoSchedules.TheEarlier...` in `tests/sim/withheld_steps_test.cpp`.
