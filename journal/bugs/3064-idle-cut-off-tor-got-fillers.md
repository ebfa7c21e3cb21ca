# 3064. An idle ToR that was cut off got fillers

**Found by** the fault simulation, at seed 3,509. The trial of requests found four circuits in a fabric that had never had traffic.

**Cause.** A host reported all its static and rotor links lost. Since [2307](2307-broken-links-counted-as-room.md) that leaves its ToRs no capacity, and `Bars` took a load of zero to fill a capacity of zero.

**Fix.** Paths without load are empty, whatever their capacity.

**Cost.** In an idle fabric, such a ToR gets its circuits once traffic begins, and not ahead of it.

**Tests.** `WhatWorks.AToRWithNoOtherPathGetsCircuitsOnlyOnceThereIsTraffic`.
