# 2305. Steady traffic got no circuits after a rotor was drained

**Found by** a model that tested the traffic's paths. 41% dropped, though the same traffic got circuits if it began after the drain.

**Cause.** `LinkWatch` woke only for changed demand, and `Bars` kept the whole fabric's capacity.

**Fix.** Both wake when the version of [one view of what works](../what-works-now.md) rises.

**Cost.** The bars also fall while a rotor is held for a restart, so that can light fillers.

**Tests.** `WhatWorks.SteadyLightPairsGetCircuitsOnceARotorHasDiedOrBeenDrained`.
