# 3175. On an overloaded fabric, a step that lowers the drops waited for ever

**Found by** a model that tested the fix of bug 3155. No release had it.

**How it showed.** A step that takes the drops from 267 to 241 Gb/s was lit only after the traffic had ended, and its trials meanwhile raised them to 297. 0.7.0 lit it in 11 ms.

**Cause.** Every relaying circuit that an operator's move displaces was tried. A rest shows the loss of that filler, but not the one that the policy lights next, so each trial failed. Where traffic drops anyway, a hold is soon lifted, so they never stopped.

**Fix.** Once the fabric is known to drop anyway, a circuit is not tried merely because it relays. One that carries its own pair's traffic still is.

**Cost.** Such a step waits for one failed trial, and can add to a relay's drops, which is part of bug 3118.

**Test.** `test_a_step_that_lowers_the_drops_goes_ahead`, seen to fail first.
