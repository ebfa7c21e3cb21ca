# Predicting traffic: by sequence, by period, or both

## Problem

On jobs that repeat their phases, 0.3.0 missed 10 to 12% of the bytes that needed a circuit, and nearly all of that was
the dark time. Only a circuit that is lit before its traffic can do better. The reports are all that most sites have.

## Options

Both learners read one history: the latest bursts of each ToR.

- **Period.** A pair comes again after its own period. It may have up to six bursts a period.
- **Sequence.** Find the latest burst in earlier rounds, by the bursts around it, and expect what followed then. It works on
  single pairs and not on whole phases, because a standby gets rows every 10 ms, and stragglers smear a phase further.

Missed share from 3 s on, rehearsed, one seed each. The first six rows have 512 ToRs and the last two 256. Look-alikes are
scored on the traffic that recurs. "Reacting" is 0.3.0, or for the last three rows `learning = "none"`.
These are the first versions of both learners.

| Workload | Reacting | Period | Sequence | Both |
|---|---|---|---|---|
| Tidy jobs | 10.3% | 0.39% | 0.003% | 0.013% |
| Stragglers | 10.6% | 1.9% | 0.004% | |
| Restarts | 10.4% | 2.9% | 1.1% | |
| Look-alikes | 9.9% | 2.1% | 1.3% | 0.45% |
| Those three and short gaps | 11.6% | 8.4% | 3.2% | 3.4% |
| Patterns that change | 11.3% | 9.2% | 5.3% | 5.2% |
| Two jobs on each ToR | 8.7% | 0.19% | 5.7% | 0.13% |
| Three jobs on each ToR | 5.5% | 0.07% | 5.2% | 0.07% |

The sequence won on every workload of the generator, and was the default at first. That was a wrong conclusion: all of those
workloads give a ToR one job. Jobs that share a ToR interleave differently in each round, so no sequence repeats, and
the period wins by as much. Each learner earns its own trust, so running both needs no arbiter. It costs 3 to 6% more moves
than the sequence alone. To save CPU time, the period is left out at a ToR while the sequence foresees 90% of its bursts.

## Matching rounds

On the roughest workload, with jobs of 16 ToRs, where one-off traffic often hits a recurring pair. 0.3.0 misses 9.0%.

| Variant | Missed |
|---|---|
| Three rounds vote | 3.97% |
| Rounds need half the best likeness, not two thirds | 4.18% |
| Five rounds vote | 3.65% |
| And an early burst that fits the past less well does not replace the forecast | 3.19% |
| And rounds need three quarters of the best likeness (chosen) | 3.15% |
| In place of that, 14 bursts of context, not 8 | 3.43% |
| With true notices | 0.55% |

## Trust

Guessing right two times in three adds at most half to the moves, which gives the bar of 67%. Untrusted guesses are still
made and judged, so trust can be earned without moving anything.

The first version looked harmless on `drift` at 512 ToRs. On 32 ToRs with needs of about 50 ms it lit 16 to 20% more circuits
and gained nothing, because there a pair returns every 200 ms by chance. There were three faults.

| Fault | Cure |
|---|---|
| A right guess is judged when its traffic comes, and a wrong one only when it lapses. So a new learner looked perfect | Open guesses count as wrong in the fabric's record |
| Each new prediction for a pair extended its open guess, until chance fulfilled it. This was the main one, and the last found | Only the same event may put a guess off |
| Any rise in a window of over 100 ms counted | Only a timely rise earns trust. Without this the roughest workload misses 2.93% and not 3.19%, but the random one gets 263 circuits on a guess and not 3 |

For the first reason, too, records fade by time and not by count. The last few hundred verdicts on a large job are all of one kind.

## CPU time

The forecaster shares the controller's thread. Rows only mark their ToR; it reads them every 2 ms, after the planner's turn,
in slices of about 50 µs. Cores at 4,096 ToRs by `forecast_bench`, on a machine that was busy with other work:

| Version | `drift` | `training` |
|---|---|---|
| Search again at every start, end and deadline; follow links between a pair's bursts | 0.22 | 0.51 |
| Search once a phase; scan an array of receivers; load eight ToRs at once | 0.08 | 0.15 |
| Both learners, on a quieter machine | 0.06 | 0.14 |
| Five rounds and not three, on a busy one (chosen) | 0.09 | 0.21 |

Nearly all of it was cache misses. A rehearsal charges the work as planning time and not as time that the process is busy,
so that a recorded schedule replays exactly even without its notices.

## Under overload

Perfect notices first carried only 1.14 times the load of 48 rotors. In the gap between two phases, the freed ports went to
anything that counted as traffic, and the next phase then had to evict it. At 2.46 times the load, on 256 ToRs:

| | Dropped |
|---|---|
| At first | 6.2 TB |
| A pair that pauses for longer than a move takes no longer holds its ports (chosen, for bursts over 48 ms) | 2.0 TB |
| And the bar for small pairs is not lowered at a ToR with open guesses (not adopted) | 0.84 TB |
| At first, but with a dark time of 0.1 ms | 0.37 TB |

The first change alone raised the load carried to 1.20 times that of the rotors, and both to 1.21. Applied to all bursts over
24 ms, it lit ten times the circuits on `flap` with a period of 60 ms. As chosen, `flap` at 100 ms misses 12.1% and not 17.8%.
At 4,096 ToRs the load carried is only 1.09 times that of the rotors. There, at 2.45 times the load, the first two seconds drop
18 TB; with the second change, 10.5 TB; with the bar never lowered, 2.8 TB; and with a dark time of 0.1 ms, 2.3 TB.
On those two seconds the rotors carry 2.08 times the trace, this design 2.30, the short dark time 2.32, and a bar that is
never lowered 2.42. So the bar limits it more than the dark time does.
Keeping the bar at an eighth of a link or more at a predicted ToR was then adopted, and I expected it to close that gap. It did not: on two seconds
of a fresh seed the rotors carry 2.06 and this design 2.30, or 1.12 times as much.

As for the first change, pairs that pause at random pay for it: they miss 34.7% and not 33.8% on a crowded fabric, with 17% more moves.

## Judging notices fairly

Three kinds of honest job lost their trust, and one dishonest kind never did. Each was seen in a rehearsal of 32 or 64 ToRs.

| Case | Cause | Rule now | Ready share, before and after |
|---|---|---|---|
| One transfer announced in four pieces | A piece that needs no rise was checked 48 ms after its start, when the traffic had ended | It is checked while it should be under way | 0.25, 1 |
| Bursts of 0.4 ms, then one large transfer | The forecaster reads a ToR every 2 ms, and never saw most of them | Under 4 ms there is no guess and no verdict. Under 24 ms, any rise is right | 0, 1 |
| A wrong job with a new name at each step | Each name had the benefit of the doubt | A new name starts from the record of first notices at its sending ToR | 0.63, 0.96 for an honest job beside it |

Acting on short bursts without judging them was rejected, since a job that announced only those could never be distrusted. One
record of new jobs for the whole fabric was rejected too: on paper it costs every honest job its first round once any job has lied.

## A slow job among other traffic

Alone, a job with a period of 6 to 60 s is 0.99 ready or more from its fourth round. One-off bursts of 40 ms broke that. They pushed its rounds out of the history, a stray burst of one of its own pairs hid the
period, and their chance repeats shared a grade with its predictions.

The history now spares 128 old bursts that are over twice the usual size. A pair whose bursts fit no period is searched for two large ones that were alike. Small bursts earn their trust apart, and the best grade starts from the
record of the next. With only the first two, the unit test still failed.

| Period | ToRs | Strays a second at each ToR | Ready share before | After |
|---|---|---|---|---|
| 10 s | 128 | 1 | 0.70 | 0.87 |
| 10 s | 128 | 5 | 0.16 | 0.75 |
| 30 s | 64 | 1 | 0.52, with the first two changes | 0.59 |

On such small fabrics an eighth to a quarter of all strays hit the job's own pairs. The rough workloads changed by under 3% in missed bytes and moves, but for stragglers, which miss next to nothing.
