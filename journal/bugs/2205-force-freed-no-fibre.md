# 2205. Neither a reservation nor `--force` got a fibre that a busy circuit held

**Found by** a model that tested the core.

**How it showed.** With planning on, `reservation make` and `pin --force` ended `committed`, and never lit.

**Cause.** The executor let go of the circuits on a change's ports. It looked at fibres only if the planner had found none at all, which happens only while planning is paused.

**Fix.** `FibreCount` says what a change displaces, and both placing and forcing ask it. The planner takes a forced circuit's fibre before any other.

**Cost.** Four bytes for each port in each count of a cabled fabric.

**Tests.** `ReservedFibres.AJobTakesTheFibreOfTheLighterBusyCircuit` and `SoDoesAForcedPin`.
