# 77. A swap with one frozen switch removed a pair's only circuit

**Found by** a model that tested the core.

**How it showed.** Two pairs swapped spines, making before breaking, and one switch froze. The second step removed the old circuit on the healthy spine, though its replacement on the frozen one was never lit.

**Cause.** So that a dead spine could be emptied, a step did not wait for any down spine on which it disconnected something. That excused every new circuit there, whichever pair it was for.

**Fix.** The leader waits for each circuit that earlier steps connected, by the switch's word that it is lit now. Only two are excused: one that cannot be lit and that this very step removes, and those of a down
switch if the step removes nothing anywhere else. The second kind still holds up later steps. A removing step also waits until earlier steps have committed, since one of those may be about to darken what looks lit.

**Cost.** A step that empties part of a dead switch and also removes circuits elsewhere now waits, as the manual always said.

**Test.** `ASwapKeepsAPairsCircuitWhileItsNewSwitchIsFrozen` and `EmptyingADeadSwitchGoesAheadButExcusesNoLaterStep` in `tests/sim/outcomes_test.cpp`.
