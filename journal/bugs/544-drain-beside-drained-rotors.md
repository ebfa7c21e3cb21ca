# 544. A drain dropped traffic beside drained rotors

**Found by** a model that tested the fix of bug 542, in one of 250 fresh random cases. 0.6.0 shows it too.

**How it showed.** On 12 ToRs, two of four rotors were drained, and six pairs lost nothing. The demand-aware spine was then drained, and 7 of 600 Gb/s dropped from then on.

**Cause.** The first guess, by reading, was uneven relays. But the bytes were dropped at a sender, and one that had lost no circuit. With half of the rotors gone, only half of its remaining slots lead on to a given receiver.
`StaticLoads` gave its pair all of them, and so missed most of what it put on static links. The drained traffic was admitted to those links.

**Fix.** A sweep was aimed at this: 12 to 33 ToRs, with up to half of two to six rotors drained.

| Option | Of 202 cases that drop nothing before the drain, emptied | Drop for good |
|---|---|---|
| Before | 60 | The reported case |
| Room three times over beside any drained spine, as beside drained ports | 8 | None of the three known |
| A pair has only the slots that lead on | 60 | 2 of 1,206 more cases, by 13 and 48 Gb/s |

In those two, several pairs crowded onto the same few slots, with half of the rotors drained. So the estimate is mended, and there is also a margin that grows with the share that is drained.
What either end of the pair has without circuits must fit in the pair's usable slots and a third of its static routes, times the share of rotors in service. For one rotor of 32 that share is 97%.

**Test.** `test_a_drain_drops_nothing_beside_drained_rotors` in `tests/e2e/test_drain_room.py` has the three cases.
