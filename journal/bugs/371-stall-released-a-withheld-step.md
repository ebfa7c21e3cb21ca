# 371. A stall of its own switch released a withheld step

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** A step was withheld, as its replacement was dark. Its own switch stalled or restarted, and the pair's only lit circuit went.

**Cause.** The target was withheld only while the removal's switch was in service.

**Fix.** That is needed only to begin withholding. See [366](366-new-schedule-released-a-withheld-step.md) for what ends it.

**Cost.** None.

**Test.** `WithheldStep.OutlastsARestartOfItsOwnSwitch`.
