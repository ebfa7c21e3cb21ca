# 2507. The packet engine relayed over absent racks

**Found by** a model that tested rehearsals.

**How it showed.** `compare` named a fabric of 16 racks in 64 best, with 1.4 ms, though it rehearsed at 8.1 ms against the other's 4.8.

**Cause.** The engine never read `absent_tors`.

**Fix.** Its static routes, rotor relays and first hops leave them out. Packets now give 8.8 ms, and so does the rehearsal.

**Cost.** None.

**Test.** `AbsentRacks.RelayNoPackets`.
