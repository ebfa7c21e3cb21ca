# 481. Under the policy `none`, a schedule waited for a fibre for good

**Found by** the fault simulation, seed 2,879, in its trial of equipment. It was never released.

**How it showed.** A schedule that kept planning asked for a link whose bundle had one fibre, which an earlier schedule's link held. It stayed blocked, though the manual
says that this happens only while planning is paused.

**Cause.** The planner asked whether a policy was planning, which is false both in a pause and under `none`.

**Fix.** Only a pause protects other circuits' fibres. Leaving `none` out of the trial would have passed too, but the trial had been narrowed twice already, and the manual's rule is the simpler one.

**Test.** `OneFibre.WithNoPolicyATargetTakesItAsUnderAnyOther`.
