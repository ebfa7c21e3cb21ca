# 627. The planner chased pairs that were ten times briefer than a move

**Found by** a model that tested equipment.

**How it showed.** With a dark time of 1 s, four hot pairs changed every 100 ms. The planner went on moving circuits for them, all in vain. Nothing was dropped.

**Cause.** It learns the share of needs that are brief, from a moving average over 256 needs that starts at none. At 40 needs a second that takes many seconds. Each ToR also had to learn it for itself.

| Option | Circuits lit from the fourth second to the eighth |
|---|---|
| Before | 3,070 |
| The average starts as one over 4 needs | 414 |
| And a ToR with no history goes by the fabric's | 314 |
| **The same from 16** | 428 |

With 4, one brief need at a start would hold up others. Neither changed the mean drops of 110 random mixes by more than 0.01 points.

Some moves are still wasted, about one in seven of what were.

**Test.** `Adaptive.AFewDozenBriefNeedsTeachThatAtEveryToR`.
