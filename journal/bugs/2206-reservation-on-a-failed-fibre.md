# 2206. A reservation was placed on a fibre that had failed

**Found by** a model that tested the core.

**How it showed.** A job stayed dark beside two empty spines. A forced pin never took the one fibre that still worked.

**Cause.** Only the planner was told of failed fibres. The leader's own counts used the cabling's.

**Fix.** Placing, forcing and staged steps count only working fibres. A reserved circuit that is not built yet, and whose bundle has a failed fibre, is placed again. Whether a request is `invalid` still goes by all fibres, as a repair would let it through.

**Cost.** While planning is paused, a staged step now waits if another circuit holds the last working fibre.

**Tests.** `ReservedFibresOnTwoSpines.NoJobIsPlacedOnAFailedFibre`, and `ReservedFibres.ForceDoesNotCountAFailedFibreAsFree`.
