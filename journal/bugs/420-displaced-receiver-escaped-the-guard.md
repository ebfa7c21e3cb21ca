# 420. A removal escaped its guard when another schedule turned its sender

**Found by** a model that tested the fix of [323](323-later-steps-overtook-a-held-step.md).

**How it showed.** A step that connects 2->1, and so displaces 0->1, waited for traffic. The next schedule connected 2->3. The switch of the replacement of 0->1 died, and 0->1 went when its traffic ended.

**Cause.** The target moves such a removal to the port of the displaced sender. The footing and the guard knew only the port that the step had named.

**Fix.** Both follow the removal to that port.

**Cost.** None.

**Test.** `WithheldStep.KeepsItThoughAnotherScheduleTurnsTheSenderThatDisplacesIt`.
