# 3018. A dry run listed a circuit that relayed as carrying nothing

**Found by** a model that tested the core.

**How it showed.** A filler was listed with 0 Gb/s, and 45 Gb/s dropped without it.

**Cause.** Only the demand of the circuit's own pair was counted.

**Fix.** What the estimate of losses has placed on the circuit is added.

**Cost.** None.

**Tests.** `DryRuns.ACircuitIsListedWithTheTrafficThatItRelays`.
