# 3042. The link model splits if every always-on switch has lost some host (open)

**Found by** the model that fixed [2453](2453-one-broken-link-split-the-link-model.md).

**How it shows.** A host that cannot reach the switch that the others have chosen reports to a second model. Its circuits then relay nothing for the others.

**Cause.** Reports go only straight to a switch. Nothing was tried. Another host could pass them on.

**Test.** `RelayedPair.IsExpectedToFailIfEveryAlwaysOnSpineHasLostSomeHost`.
