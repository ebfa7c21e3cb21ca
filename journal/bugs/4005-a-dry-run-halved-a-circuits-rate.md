# 4005. A drain's dry run gave half of a circuit's rate

**Found by** a model that tested the operator's commands.

**How it showed.** One pair sent 95 Gb/s on one circuit. The dry run of its spine's drain listed that circuit at 47.5 Gb/s.

**Cause.** The rate was the pair's traffic over the circuits that were lit as it went dark. By then the policy had lit its replacement, so there were two.

**Fix.** The traffic is divided by the fewer of the circuits that the pair has then, and had at the start. A circuit that takes more load as its siblings go is still listed with that load.

**Cost.** One copy of the wiring in each dry run.

**Test.** `DryRuns.ACircuitsRateIsNotSharedWithItsReplacement`.
