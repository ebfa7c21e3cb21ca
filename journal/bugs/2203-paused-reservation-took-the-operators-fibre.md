# 2203. While planning was paused, a reservation took the fibre of an operator's circuit

**Found by** a model that tested the core.

**How it showed.** A job changed its pair, or ended a lower one. The circuit that had yielded stayed, and one that the operator had wired went.

**Cause.** Placing counted on the fibre of the circuit that yields. Nothing recorded that, and forcing took the lightest in the bundle.

**Fix.** The log records what a job displaces, so any leader takes those fibres first. Once a pause is done, a job takes no other. Placing also keeps off the second port of an operator's circuit whose first a blocked pin waits for.

**Cost.** One more list in a reservation's entry.

**Tests.** `ReservedFibres.WhilePausedAJobTakesTheFibreOfWhatYieldedAndNotTheOperators`.
