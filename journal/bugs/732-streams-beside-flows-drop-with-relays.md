# 732. Streams beside flows can drop more with relays on (open)

**Found by** rehearsing 80 fresh mixes of `bench/search`, from seed 7000, with relays and without, after the fixes of [730](730-relays-pushed-out-more-than-they-carried.md) and 731.
Relays lowered the mean dropped share from 4.5% to 3.8%. But three mixes dropped over 0.1 points more, and one dropped where it had not. Each has a collective of flows beside streams.

| Seed | Relays off | On | Off, on the circuits that were planned with them on |
|---|---|---|---|
| 7058 | 0 | 0.061% | 0.016% |
| 7000 | 0.13% | 0.33% | 0.10% |
| 7030 | 0.50% | 0.69% | 0.72% |
| 7071 | 5.38% | 5.87% | 5.63% |

So part of it is that the planner lights other circuits. The rest is not traced. On 7058 a source's buffer is full for 100 ms, near the collective's end.

**A wrong guess** was that flows' ways over rotors push streams out. Forbidding those changed nothing.

**Test.** `test_a_background_that_fits_beside_a_collective_drops_nothing` is expected to fail with relays.

[A partial fix](../paths/rotor-turns-of-streams.patch) keeps a ToR's flows from taking its streams' rotor turns, and leaves 2 of 80 mixes. It has had no live or fault tests, and is not applied. It also has a failing test of bug 920.
