# 627. The planner chased pairs that were ten times briefer than a move

It wasted moves, and dropped nothing.

**Found by** a model that tested equipment.

**How it shows.** With a dark time of 1 s, four hot pairs change every 100 ms. The planner goes on moving circuits for them, all in vain.

**Cause.** It learns the share of needs that are brief from a moving average over 256 needs, which starts at none. At 40 needs a second that takes many seconds. Each ToR must also learn it for itself.

| Option | Circuits lit from the fourth second to the eighth |
|---|---|
| As it is | 3,070 |
| The average starts as one over 4 needs | 414 |
| And a ToR with no history goes by the fabric's | 314 |
| [The same from 16](../paths/quick-hold-down.patch) | 428 |

I took the last, and then took it out. The first needs to end are always the brief ones, so every fabric began by believing that all are. A need of `drift` then cost 14% more instructions.
The second left `adaptive` behind `greedy` on 14 of 110 mixes, against 10. A fix has to count a need as lasting when it has lasted, and not when it ends.

**Fix.** Beside the averages, the planner counts the needs that began in the last two flight times, and how many of them were over within a quarter of one. Any that has not ended counts as lasting,
so the share errs low, and a start does not mislead it. It is used once it passes a half. Circuits lit from the fourth second went from 2,860 to 586, and from the fifth from 1,964 to 226. I did not trace the rest.

**Test.** `test_slow_switches_soon_stop_moving_for_brief_pairs`.
