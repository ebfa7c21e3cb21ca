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

**Still open.** The nine drop up to 0.5%. The five that I read all have few rotors, loaded unevenly: the load on each relay is not added up over pairs. Dividing a pair's skew by its usable slots changed none of them.
And a collector keeps back a change in a ToR's spread traffic of under one link for up to a second, so a drain in that second can misjudge. One such case drops 10%.

**Cost.** While some sender overflows its rotors, judging one circuit reads every row, which is charged to the planner's turn. Only the 512 heaviest pairs are followed along their routes.
A policy's own moves are judged as before.

**Tests.** `DrainedPorts.PairsWhoseStaticRoutesShareLinksShareTheirRoom` and those after it in `tests/planner/drain_test.cpp`. `tests/e2e/test_drain_room.py`, where the two open cases are expected to fail.
