# Where `greedy` is ahead

`adaptive` is behind on 25 of 500 mixes from seed 730001, and on 22 of 500 from 910001. I switched off its rules one at a time on the 25. They were chosen for being behind, so almost any change mends two or three.

| Change, alone | Still behind | Mean drops, points |
|---|---|---|
| No trades | 20 | -0.27 |
| No eviction for the sake of the port that it frees | 22 | -0.13 |
| No longer wait before taking a filler | 21 | -0.11 |
| No balancer; no repacker; no fillers | 22; 24; 23 | -0.04 each |
| No staging in the front and the auction | 23 | +0.03 |
| No wait for a move to repay itself | 22 | +0.07 |
| A shift costs more as demand gets briefer | 21 | -0.34 |
| A move must gain more as demand gets briefer | 19 | -0.44 |

## Needs of two or three dark times

The margins suit demand that holds for 25 flight times. They shrink if it holds longer, but never grow, so shifts and trades darken busy circuits for needs that end too soon to repay that.
[A patch](paths/wide-margins.patch) widens them while an eighth of the wanted circuits are lacking. These figures are from 46 mixes that it was tuned on, of which 21 were behind.

| Each with the kept rows above it | Behind | Mean drops, points |
|---|---|---|
| Wider margins | 14 | -0.28 |
| They also bound an eviction that frees a wanted port | 12 | -0.36 |
| Not kept: no longer wait before taking a filler. One mix lost 9 points | 10 | -0.17 |
| That wait only if the need is more likely brief than not | 9 | -0.43 |
| A need that has lasted twice the usual time gets the usual margin | 10 | -0.42 |

Before the last row, `drift`, `squeeze` and `shift` kept their p99 and moves a need exactly, at 512 ToRs.
The patch is not in the product. It has not been measured on fresh mixes, and `Guess.TakesSparePortsWhileNeedsThatCannotBeMetKeepTheAdvisersBusy` fails with it: a guess with free ports is not served within 10 ms. That is not traced.

## Incasts

The guess that relays do harm there was wrong. Drops in percent:

| Seed | `adaptive` | Without relays | `greedy` |
|---|---|---|---|
| 730075 | 14.3 | 19.4 | 13.7 |
| 730418 | 13.0 | 15.2 | 11.7 |
| 730453 | 3.8 | 5.2 | 1.6 |

Without fillers, 730075 is 0.4 points ahead of `greedy`. No rule of the planner moves the other two by more than 0.1.
In the first two, static spines carry next to nothing while the receivers drop, since a sender takes those only when its own rotors are full.
In 730453 they carry 4.1% of the bytes, against 10.7% under `greedy`. Probably more circuits free the senders' rotors, and so keep the incast off them. The remedy would then be in forwarding.
