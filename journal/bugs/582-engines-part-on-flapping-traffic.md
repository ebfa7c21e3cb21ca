# 582. The two engines part on flapping or overloaded traffic

The fast engine differed from the full one by 0.04 in direct share, and up to eightfold in flows' p99. Each case was played at 6 to 24 start times, 11.3 ms apart.
Where the two engines' ranges did not overlap, a trace of one ToR's slices, or of the leader's messages, showed the cause. There were four errors, and one case of chance.

| Case | Cause | Full | Fast, before | After |
|---|---|---|---|---|
| Seed 4042: flows' p99, ms | Spread traffic that is relayed over circuits went evenly to all receivers. The link model had made room for it only on its own routes, so some receivers had none left for their flows. It now follows those routes, and such a ToR is stepped | 694 | 599 | 691 |
| Seed 3542: the same | The same | 64 to 497, by the start | 550 to 558 | 173 to 448 |
| Seed 4028: the same | At a drain or its end, a real host restates its flows to the link model, whose own picture of them has run ahead. The fast one did not | 682 | 641 | 674 |
| Seed 4081: direct share | The leader trades an echo with every switch, each 20 ms once its own long turns make answers late. With 248 switches that is 15% of its time | 0.654 | 0.683 | 0.654 |
| A stream of 190 Gb/s beside flows that the servers hold back, in both engines | The link model left flows' circuits out of what their servers bring, and gave them turns at the uplinks that they could not use. The sender did not pass those on to the stream | Half of it dropped | The same | None |
| `flap` at 1.2, 160 ToRs: direct share | Chance. Its period is a multiple of the forecaster's, and rows come within 0.1 ms of a pass. If they straddle it, a learner trusts one guess, which keeps fillers away for two seconds | 0.757 at 2 of 24 starts, and else 0.792 to 0.799 | 0.792 to 0.800 | |

The test of that last case asserted one start, and now asserts the median of five.

Afterwards, 96 of 100 fresh mixes agreed from seed 5000, and 96 from seed 6000. Seeds from 4000 had given 96 just before, too, so that count cannot show the gain: the full engine agrees with itself on 95.
Five of the eight new misses were played at eight starts, and in each the engines' ranges overlap. Seed 6043's p99 may still be 5% low in the fast engine. Seeds 5010, 5022 and 5060, off by 0.006 to 0.009 in direct share, were not examined.

The first cure in the link model held each flow to an equal share of the servers, even where others could not use theirs. Flows then ended up to 30% later than in the packet engine. The unit tests passed; a search against packets found it.

Wrong guesses: the wasted turns were taken for the cause of seed 3542, since they left a backlog three times as large in one engine. Curing that changed no flow's time.
Seed 4081 was put down to the order of the leader's messages. They now leave as a real process sends them, the followers' first, which moved it by 0.001. Echoes each 60 ms, or 20 after a long turn, gave 0.663; the hurry had to last its real 500 ms.

## Three tests are still looser

A model that wrote none of them measured these on `17e0d767`, and changed none.

| Test | Today | What would make it as strict |
|---|---|---|
| `flap` at 1.2, by the median of five starts | The first two of eight starts miss: direct share 0.757 in the full engine, against 0.792 to 0.794 | An expected failure for the first start |
| `flap` at 2.4, by the relayed share of three seeds | The gap is at most 0.0019 on six seeds, and no path's is over 0.0098 | Its place among the shapes again, where seed 1 has 0.009 of the 0.01 allowed |
| Seed 4042, over eight starts | Flows' p99 is 693 against 660 ms over four starts, just within 5%, and 667 against 654 over eight | Four starts again |

The first now has its expected failure. The stricter forms of the other two passed on `7c0fa11e`, but were not restored, as each was within a tenth of its limit.

Both are now restored: `flap` at 2.4 is among the shapes, beside its test of three seeds, and the slowest flows are compared over four starts ([3072](3072-the-slowest-flows-differ-over-eight-starts.md)).

## An attempt on the flapping case

At the start that the expected failure plays, the full engine's learner acts on 348 guesses, all wrong, and none gets a circuit. The fast engine's makes none.

| The planner, for a second or two after a guess | Direct share, full | Fast |
|---|---|---|
| As it is | 0.757 | 0.793 |
| Lights fillers until a ToR has had over 4 guesses; over 32 | 0.760; 0.760 | 0.793 |
| Always lights fillers | 0.760 | 0.793 |
| Also keeps its usual bar for light pairs (`Bars::of`) | 0.792 | 0.793 |

So fillers were a wrong guess: nine tenths of the gap come from the raised bar. Both engines are true to the controller, which really does worse at one start in twelve.
The last row cannot be kept, as that bar is what lets a job's next phase be lit ahead. The bar should end when its source loses trust, but the planner is not told why a guess ends. That was not built.
