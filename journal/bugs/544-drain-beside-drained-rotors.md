# 544. A drain can drop traffic beside drained rotors (open)

**Found by** a model that tested the fix of bug 542, in one of 250 fresh random cases. 0.6.0 shows it too.

**How it showed.** On 12 ToRs, two of four rotors were drained, and six pairs lost nothing. The demand-aware spine was then drained, and 7 of 600 Gb/s dropped from then on.

**Cause.** Not confirmed. By reading, the rule of [174](174-drain-overfills-shared-routes.md) and 542 puts the room in doubt only where a port or a ToR is drained.
A whole rotor leaves all ToRs alike, but it also takes some pairs' slots away, so the relays are loaded unevenly.

**Fix.** None was tried. Asking for three times the room beside a drained rotor is the likely one, and would hold more drains.

**Test.** `test_a_drain_drops_nothing_beside_drained_rotors` in `tests/e2e/test_drain_room.py`, which is expected to fail.
