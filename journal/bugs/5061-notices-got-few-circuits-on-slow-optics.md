# 5061. Announced traffic got few circuits on slow optics, even with room to spare

**How it showed.** `training` with its notices, at 32 ToRs and half of the fabric's capacity, missed 35% of its bytes on optics of 50 ms. 0.8.0 missed 19%.

**Cause.** Two rules that protect relays held, although no relay was needed. A ToR moved four ports at a time, where a phase wants up to sixteen. And once the traffic had begun, the circuits that were still lacking had to wait 24 moves like any others.

**Fix.** Neither holds for an expected pair if the other paths could carry all traffic without circuits. Two tests in `slow_optics_test.cpp` failed without that. [The journal](../slow-optics.md#where-relays-are-of-no-use) has the figures.
