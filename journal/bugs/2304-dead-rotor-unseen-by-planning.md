# 2304. Planning did not see a dead rotor

**Found by** a model that tested the traffic's paths. One of two rotors died, and light pairs dropped half of their bytes beside free ports.

**Cause.** `Room` heard of dead spines only while a request waited, and `Bars` never did.

**Fix.** Both follow [one view of what works](../what-works-now.md).

**Cost.** The pairs get their circuits one to two leases after the fault is known.

**Tests.** `WhatWorks.SteadyLightPairsGetCircuitsOnceARotorHasDiedOrBeenDrained`, and `ARotorThatFlapsMovesNoCircuit`.
