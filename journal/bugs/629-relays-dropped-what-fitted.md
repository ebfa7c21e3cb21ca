# 629. Relays dropped traffic that fitted without them

**Found by** a model that tested equipment, from a failing test of `capacity`. No release had it.

**How it showed.** A ring of 347 Gb/s on 16 ToRs dropped 120 kB with relays, and nothing without. At a limit of no drops, its capacity fell from 4.2 to 3.37.

**Cause.** The backlog of the first dark time asked for every path at once, so some took a filler and then the far end's rotors. The room for that is judged
from sums for each ToR, and single links overfilled. The backlog would have been gone within a millisecond anyway.

**Fix.** A stream takes a way with rotors in it only while what arrives does not fit. A mere backlog may still take two circuits, whose room is known exactly.

**Test.** `test_relays_drop_nothing_of_a_ring_that_fits_without_them`.
