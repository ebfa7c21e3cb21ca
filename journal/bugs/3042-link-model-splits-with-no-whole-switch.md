# 3042. The link model splits if every always-on switch has lost some host (partly fixed)

**Found by** the model that fixed [2453](2453-one-broken-link-split-the-link-model.md).

**How it shows.** A host that cannot reach the switch that the others have chosen reports to a second model. Its circuits then relay nothing for the others.

**Cause.** Reports go only straight to a switch.

**Fix.** If no always-on switch reaches every host, all take the first demand-aware one that does. The objection was that the model would delay that switch's agent, so it now has its own thread there too.

**Cost.** In that state, a demand-aware switch's process does the model's work.

**Test.** `RelayedPair.GoesOnIfEveryAlwaysOnSpineHasLostSomeHost`, which was the expected failure.

**Still open.** If every switch of every kind has lost some host, no place hears them all. Another host would have to pass reports and answers on, with both clocks' offsets, which was too large a change.
`RelayedPair.IsExpectedToFailIfEverySpineHasLostSomeHost` shows it.
