# 561. Fillers kept announced traffic from being lit ahead

**Found by** `test_dense_notices_do_not_idle_the_planner`, before any release had it.

**How it showed.** Jobs with notices at 4,096 ToRs, near capacity, found fewer of their circuits ready.

**Cause.** The fabric is full enough for fillers, so each port that a phase left was lit again, and soon taken by the next phase's guess. The advisers have no time to spare there.

| Option | Ready share | Dropped | Circuits lit |
|---|---|---|---|
| Before | 0.728 | 0.0067% | 293,000 |
| No hold-down before a filler is taken | 0.793 | 0.0074% | 286,000 |
| No fillers for a dark time that overfills the other paths | 0.728 | 0.0067% | 293,000 |
| No fillers at all | 0.848 | 0.0009% | 264,000 |
| **A ToR with a guess in the last second or two seeks none** | 0.848 | 0.0009% | 264,000 |

So they were not paying for themselves in drops either.
