# 539. A short stall of an unheard sender let its circuit go

**Found by** a model that tested the fix of [427](427-deaf-leader-let-a-needed-circuit-go.md).

**How it showed.** A host had been cut from the collectors for a while, and then stalled for 1.3 s. A waiting pin took its circuit at once, and 15% of the traffic dropped for good. A fault should have to last two leases and a second.

**Cause.** That time counted from when the reports stopped, and had run out before the stall began.

**Fix.** It starts afresh for as long as nobody says that the circuit is out of use.

**Test.** `DeafLeader.KeepsACircuitThroughAStallOfASenderThatItHasLongNotHeard`.
