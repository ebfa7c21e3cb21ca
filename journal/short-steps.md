# Following the short steps of a collective

## The problem

In recursive halving, a ToR has a new partner at each step, and meets each one again a few steps later. With steps of 20 ms, 0.6.0's planner dropped 20.7% where the stages of 0.3.0 dropped 4.4%.

I expected the cause to be in the planner's margins, and first had a move wait until demand had lasted long enough to repay it. On 199 random mixes that changed mean drops by 0.005 points.
The cause was in the ToR's meter. It reported any pair whose bursts recur and last under two flight times as steady demand, for a share of the time. So six partners shared the ports, and each had a sixth.
Up to four flight times, a pair kept a price through its pause, which was enough to shut out the next.

## The rule

Following a pair serves (burst - flight) / burst of its traffic. Holding serves its share of the time, or more if it needs only some of the ToR's ports. The meter now compares the two.

Halving is on 128 ToRs at 24 links a pair; a cell is the points dropped beyond 0.3.0's stages, replayed. The mixes are 110 of `bench/search` that have phases; a cell is mean drops against `greedy`'s, and how often `adaptive` is behind.
The link model changed between the first two rows of halving and the others.

| A pair is followed | Steps of 15 ms | 20 ms | 40 ms | Mixes |
|---|---|---|---|---|
| From four flight times, as before | +11.9 | +16.3 | +2.4 | -1.40, 6 |
| If that beats its share of the time | +15.9 | +0.2 | 0.0 | -1.36, 7 |
| If a burst outlasts one flight time, and a pause two | +1.1 | +0.1 | | -1.27, 10 |
| If that beats its share of the ports | +19.7 | +0.1 | 0.0 | -1.41, 6 |
| The same, and one pause is no pattern for such a pair | +1.1 | +0.1 | 0.0 | -1.37, 7 |
| **The same, and a close case is followed** | +1.1 | +0.1 | 0.0 | -1.36, 7 |

The worst outcome is a mixture: one pair that holds shuts out all that would be followed. In halving a pair's pauses differ, and the one that came back soonest took itself for a pattern. Hence the last two rows.
The last also took halving in groups of 8, at 12 links, from +0.7 to 0.0. It is a trade: the random mixes drop 0.04 points more.

## Steps of unequal length

Where each step is half as long as the last, the shortest still hold ports that the longer could use. Four such cases of 30 drop 1.7 to 6 points more than under 0.3.0, and two of those were better before this change.
No other case drops half a point more, where 11 did.

In one ToR's circuits, each long step began with 31 ms in which a short step's partner still held the ports. That is the length of `stage_deadline_ms`, which was my first guess, and a coincidence.
On its way down and up, halving meets a partner twice in quick succession, with bursts of one length. The meter took that for a pattern, and believed it for three times the one pause that it had seen.

Drops in percent, at 128 ToRs and 24 links a pair, by the longest step and the number of levels:

| | 80 ms, 6 | 40 ms, 5 | 60 ms, 4 |
|---|---|---|---|
| `greedy` | 17.9 | 30.5 | 17.4 |
| Before | 16.1 | 25.9 | 12.7 |
| No stage deadline | 16.1 | 25.9 | 12.7 |
| No wait for a move to repay itself | 16.0 | 25.7 | |
| No wait before a pair that mostly pauses is evicted | 16.1 | 25.9 | |
| No learning | 16.1 | 25.0 | 12.5 |
| **Until a pattern has foretold a return, it ends when one is a quarter late** | 12.3 | 20.2 | 10.3 |

The mean drops of 239 random mixes moved by 0.002 points, and no mix by more than 0.73.

## Against the 0.3.0 program

`bench/search/steps.py` has 90 cases: three orders of partners, 32 to 256 ToRs, 18 or 28 links a pair, and steps of 6 to 22 ms, or halving from 24 to 88. None was used for tuning.

| Steps | Cases | Half a point more dropped than 0.3.0 | The worst, points |
|---|---|---|---|
| Equal | 60 | 4 | 3.6 |
| Each half as long as the last | 30 | 8 | 4.7 |

It is ahead by as much in 34, and mean drops are 10.5% against 11.7. So the aim of no more drops is met on average, and missed in 12 cases.

0.3.0's stages are replayed on today's links, as its own figures cannot be compared. With steps of 40 ms both planners drop 5.7% here, and 0.3.0 says 3.2% of itself.

I first took steps of 15 ms for a fault of the planner, at 25.8% against 20.3. Both lit the same 41,984 circuits, and ours came 0.3 ms later. Under 0.3.0's links that cost 0.6 points.
The link model was [averaging across steps](bugs/731-stretches-averaged-across-a-change.md), and before that was fixed 19 of the 90 were behind.

These are on 21 other cases at 24 links, under that faulty model. The replay drops 18.0% on average.

| Change | Mean drops, % | Behind |
|---|---|---|
| Before | 13.8 | 7 |
| **[Wider margins](brief-demand.md)**, which each row below has too | 13.1 | 5 |
| No wait before taking spare ports; no wait for a move to repay itself | 13.2; 13.0 | 5; 5 |
| Circuits that are not lit yet are never called off; no fillers | 13.1; 13.1 | 5; 5 |
| The balancer evicts two circuits for a pair that pauses | 12.9 | 5 |
| [For any pair that lacks three times as much, without a wait](paths/balance-by-two-evictions.patch) | 12.5 | 4 |

Where four partners take turns of 5 ms, the first keeps all 16 ports, as no single swap pays. The last row takes that from 15.6% to 9.9, but adds 3.7 points to another case. It was not run on the mixes or for capacity, and is not in the product.

In one halving case, the partner of a 10 ms step got its circuits after that step had ended, and the next step had none. The meter averages the end of so short a burst, which is the likely cause. No change to it was tried.
