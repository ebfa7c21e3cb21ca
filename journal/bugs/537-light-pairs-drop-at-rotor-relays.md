# 537. Steady light pairs dropped at the rotors' relays, beside dark ports

**Found by** a model that tested the fix of [bug 430](430-steady-traffic-drops-beside-dark-ports.md).

**How it showed.** On 16 ToRs with one rotor, pairs of 30 Gb/s dropped 12 Gb/s for good while 25 of 64 ports were dark. So did 9 of 150 random cases.

**Cause.** That of 430's third part, on the rotors: a relay drops what no sender's queue shows, so the pairs stayed under the bar. `LinkWatch` added up only static links.

**Fix.** It now also estimates the links from relays to the busiest receivers. None of 144 cases with loads of 15 to 35% drops.

**What failed.** Such a sender at first counted as congested in every way, and so took the idle circuits that a paused ring keeps, on an estimate with a margin. Now only its bar falls.

That uncovered an older fault. A pair whose bar rose was dropped by the advisers, but stayed booked as waiting, so a fall of the bar never brought it back. Two cases of 430's sweep
dropped for good again, and I lost ten minutes suspecting the idle circuits. Dropping a pair now books its sender afresh (`Repacking.ComesBackToANeedWhoseBarRoseForAWhile`).

**Cost.** An estimate takes milliseconds at 4,096 ToRs. It is made only after two looks in a row have found a busy receiver, and for at most 1/64 of the planner's time.

**Test.** `FullRelays.EarnCircuitsForThePairsThatCrossThem`.
