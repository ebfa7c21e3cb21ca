# 2208. A fibre was taken from the busiest duplex link

**Found by** a model that tested the core.

**How it showed.** A forced pin took the fibre of a link with 440 Gb/s, and left one with 2.

**Cause.** Only the direction that crosses the full bundle was weighed.

**Fix.** `LeaderView::load_of` weighs both, and placing uses it too.

**Cost.** None.

**Tests.** `ReservedFibres.ALinkIsAsBusyAsBothOfItsDirections`.
