# 174. A drain took the circuits of pairs whose static routes share links

**Found by** a model that tested the data paths. Mostly fixed.

**How it showed.** On 24 ToRs with two static spines, three neighbouring pairs sent 110 Gb/s each. Both demand-aware spines were drained, the drains ended `done`, and 39% was dropped from then on.

**Causes and fixes.** I drained every demand-aware spine in rehearsals of 249 random fabrics and loads that dropped nothing otherwise. That found two more causes than the report named.

| Each added to the last | Cases that drop for good |
|---|---|
| At first | 89 |
| Each pair was given the whole of its static routes. Now the traffic of all pairs is added up on each link, with spread traffic by the routes' real length | 74 |
| A replacement whose own spine was drained before it lit was counted on, but no ToR takes a new circuit there. It now goes at once. And a replacement could evict another pair without room, as if that gained something | 19 |
| Only lit circuits count, and the drains come after 1.25 s, not 0.15 | 9 |

Of those cases 63 emptied their spines with no loss at first, and 59 in the last row.

**The rest.** Those nine loaded a few rotor relays unevenly, or came within a second of a rise of spread traffic, which a collector kept back. A second sweep was aimed at both: 883 cases of 16 to 64 ToRs,
with up to four pairs to two receivers, often with drained rotor ports, and drains after 0.15 s.

- A collector passes on a change of spread traffic by a quarter, as it does for a light pair. While a drain waits, it passes on any change of over 0.5% of a link, at once at first and then every eighth report.
- `RotorLoads` adds up all senders on each link from a relay to the circuit's receiver. It follows each sender slot by slot, as bytes take the next slot that leads on.
- A trade that built a drain's replacement as its second circuit was judged as the policy's own move, which may overfill paths that are full anyway. That dropped 7%.

| Of the first 294 cases | Drop for good | Emptied with no loss |
|---|---|---|
| Before | 37 | 104 |
| The collector, and relays loaded evenly by each sender | 9 | 99 |
| Slot by slot, with spread traffic | 5 | 83 |
| A sender's direct link takes others' transit first | 3 | 82 |

Taking what goes direct off a sender's rate was wrong all the same: a direct slot relieves only its own turn. It then counted for nothing, until [301](301-relay-check-held-a-schedule.md). Of all 883 cases, 96 dropped before and 9 do now.
With no margin on the relays, 10 drop and 255 are emptied; with 10%, 8 and 229. It is 5%.

**Still open.** The nine drop up to 0.4% of all traffic. Each has drained rotor ports. In those that I read, the drained traffic seems to tip the relays of another receiver that were nearly full, by taking slots from its senders.
Seeing that takes a fixed point over all rotor links, as the emulator finds it. I did not try one.

**Cost.** While some sender overflows its rotors, judging one circuit reads every row, which is charged to the planner's turn. Only the 512 heaviest pairs are followed along their routes.
A policy's own moves are judged as before. On fabrics with few rotors, more drains wait that would have dropped nothing: 241 of the second sweep's cases are emptied with no loss, where 339 were.
Relays are followed only for a receiver that would get over a quarter of its rotors' rate, and for its 32 heaviest senders.

**Tests.** `DrainedPorts.PairsWhoseStaticRoutesShareLinksShareTheirRoom` and those after it in `tests/planner/drain_test.cpp`. `tests/e2e/test_drain_room.py`, where the open case is expected to fail. `Collector.KeepsNothingBackFromADrainThatWaits`.
