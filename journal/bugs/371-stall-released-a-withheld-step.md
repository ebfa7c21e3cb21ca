# 371. A stall of its own switch released a withheld step

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** A step was withheld, as its replacement was dark. Its own switch stalled or restarted, and the pair's only lit circuit went.

**Cause.** The target was withheld only while the removal's switch was in service.

**Fix.** At first that was needed only to begin withholding. The rule of [323](323-later-steps-overtook-a-held-step.md) no longer asks it at all.

**Cost.** None.

**Test.** `WithheldLastStep.OutlastsARestartOfItsOwnSwitch`.
