# 2501. Above 128 ToRs, rotors carried traffic through absent and drained racks

**Found by** a model that tested rehearsals.

**How it showed.** With 512 racks of 1,024, each ToR sent 2,600 Gb/s into rotor slots that hold 1,440, and nothing was dropped.

**Cause.** The solver that works from sums had one count for each ToR, both as a relay and as an end. A drained ToR counted as neither, but only links to dead ToRs were taken out of a source's room.
The same mistake was in three more places: a receiver gave its flows all its downlinks, at any size; spread traffic on static spines loaded the links of drained ToRs; and a drained ToR's own traffic caused no transit.

**Fix.** Drained ToRs are classes of their own, which send and receive and have no weight as relays. No first hop takes a link to one. A receiver's flows get the links from relays, and a drained source's own.
The first case now sends 1,424 Gb/s and drops 34.5%.

**Cost.** Fabrics with racks out of service show less capacity, as they should. After each change of outages, the solver adds up all pairs again.

**Test.** `PartsOut` in `tests/data_plane/parts_out_test.cpp`; see [the bound](../link-bounds.md).
