# 2503. Above 128 ToRs, dead or drained static spines invented drops

**Found by** a model that tested rehearsals.

**How it showed.** Spread traffic that fits five static spines was dropped on five of eight.

**Cause.** Its transit was divided among the links that work, and then charged to a ToR once for every spine, dead ones included. The host took that from its working uplinks.

**Fix.** Only links that work and join two relays get that transit, or count in the mean share that relays pass on.

**Cost.** None.

**Test.** `StaticSpinesOut.TheRestCarrySpreadTrafficAsAFabricOfSoManyDoes`. The seeds of [the lower bound](../link-bounds.md) did not show this bug.
