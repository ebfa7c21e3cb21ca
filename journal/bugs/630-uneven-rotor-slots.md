# 630. A drain took fillers that evenly spread traffic needed

**Found by** a model that tested relays, in 1 of 506 random mixes of drains, schedules and reservations beside traffic that fitted. With 40 ToRs, 4 rotors and no static spines, every drain was done, and 2% of the traffic dropped from then on.

**Cause.** The planner took spread traffic to fit the rotors up to their full speed. But a cycle of 40 slots does not divide among 39 pairs. This is the share of that speed which `capacity` finds, with no circuits:

| ToRs, rotors | 40, 4 | 38, 4 | 140, 32 | 80, 32 | 49, 32 | 24, 32 | 44, 32 | 11, 8 | 34, 32 |
|---|---|---|---|---|---|---|---|---|---|
| Slots that divide evenly | 0.975 | 0.925 | 0.869 | 0.823 | 0.75 | 0.719 | 0.672 | 0.625 | 0.516 |
| Carried | 0.977 | 0.927 | 0.887 | 0.859 | 0.832 | 0.832 | 0.832 | 0.859 | 0.968 |

**Fix.** It counts the slots that divide evenly, and at least 83%. On paper I had put that floor at 89%, which takes ideal relaying. A flat margin was rejected, as it would hold drains back at 4,096 ToRs, where the slots do divide.
An operator's own matchings are judged by the same rule, though they may be more uneven.

**Test.** `Fillers.ADrainAllowsForRotorSlotsThatDoNotDivideEvenly`.
