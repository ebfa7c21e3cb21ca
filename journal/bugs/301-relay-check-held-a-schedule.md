# 301. The relay check held a step or a drain whose traffic fitted without the circuit

**Found by** a model that tested the fix of [174](174-drain-overfills-shared-routes.md), which caused it.

**How it showed.** On 16 ToRs with two rotor spines, one pair sent 80 Gb/s and every ToR spread 10. That dropped nothing without a circuit, but a step that removed the circuit waited for as long as the traffic lasted.

**Cause.** `RotorLoads` counted a pair's direct slots for nothing, and added 5% for other pairs' transit even where there was none.

**Fix.** If a first pass finds a relay overfull, a second gives each direct slot what others' transit leaves of it, in its own turn only. The margin is the other pairs' share of one ToR's rotors, up to 5%.

Random rehearsals that drain every demand-aware spine, before and after:

| Each added to the last | Cases | Drop for good | Emptied with no loss |
|---|---|---|---|
| Direct slots. The reported case still waited | 321 | 10, 10 | 119, 136 |
| The margin | 821 | 30, 33 | 279, 331 |
| No second pass while any port is drained | 1,621 | 65, 65 | 519, 562 |

The three new drops each had drained rotor ports and four pairs to two receivers, like the open case of 174. A wait is the lesser harm, so the slack stays there.

**The rest.** Ten of the tester's cases still waited. The rounds over all links that [174](174-drain-overfills-shared-routes.md) now has replace both passes, the margin for others' transit and the exception for drained ports.
They also let transit displace spread traffic from a slot, as a relay does. Rates still get a margin of 1%, and the other checks of room keep their tenth.

**Cost.** Judging a circuit whose receiver is busy reads every row, and follows the heavy pairs for up to six rounds. Both are charged to the planner's turn.

**Tests.** `test_a_drain_ends_if_the_relays_have_room` in `tests/e2e/test_drain_room.py`.
