# Where `greedy` is ahead

`adaptive` was behind on 25 of 500 mixes from seed 730001, and on 22 of 500 from 910001. I switched off its rules one at a time on the 25. They were chosen for being behind, so almost any change mends two or three.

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

The margins suit demand that holds for 25 flight times. They shrank if it held longer, but never grew, so shifts and trades darkened busy circuits for needs that ended too soon to repay that.
They now widen while an eighth of the wanted circuits are lacking. These figures are from 46 mixes that it was tuned on, of which 21 were behind.

| Each with the kept rows above it | Behind | Mean drops, points |
|---|---|---|
| Wider margins | 14 | -0.28 |
| They also bound an eviction that frees a wanted port | 12 | -0.36 |
| Not kept: no longer wait before taking a filler. One mix lost 9 points | 10 | -0.17 |
| That wait only if the need is more likely brief than not | 9 | -0.43 |
| A need that has lasted twice the usual time gets the usual margin | 10 | -0.42 |

Before the last row, `drift`, `squeeze` and `shift` kept their p99 and moves a need exactly, at 512 ToRs.

With those rules, a guess with free ports waited 10 ms in a unit test. I blamed the new timers, and rounding them did not help. Offers were a stack, in which newer needs that could not be met buried the guess. Guesses now have their own list, which goes first.

| Each with the kept rows above it | Behind, of 500 from 730001; mean drops against `greedy`'s | From 910001, not tuned on |
|---|---|---|
| Before | 25; -1.84 | 22; -1.80 |
| The rules above | 16; -1.88 | |
| A sender's queue counts three reports after its heavy pair ends, not two | 14; -1.88 | 16; -1.87 |
| Not kept: that for overload too, a need lasts from three usual times, and the balancer evicts two circuits | 14; -1.88 | |
| **Where ports are scarce, a shift costs 30%.** The link model changed too | | 17; -1.81 |

The aim of 5 is missed. In the third row, 30 of the fresh mixes were better than before, and 6 worse. The queue's rule was found on one mix, where light pairs took a ring's ports in every pause: 8,690 circuits became 1,686.
Of the 17, seven are behind only in the time that flows take, four have incasts, and five have dark times of over 40 ms. The worst drops 6 points more, and in another the flows' p99 is twice as late.

On the 47 closest mixes, 13 to 19 stayed behind with any one of: margins twice as wide, no waits before spare ports, no wait for a move to repay itself, and no fillers. That is noise.

## Capacity

The wider margins took duplex `drift` from 2.17 to 2.15, and the dearer shift took it back. Drops are in thousandths of a percent, at 512 ToRs on seeds 7301 to 7303, where `capacity` allows 10.

| A shift among scarce ports costs | `drift` at 2.4 | Duplex `drift` at 2.17 |
|---|---|---|
| 20% | 13.1, 13.9, 14.2 | 10.2, 14.4, 12.6 |
| **30%** | 12.4, 12.9, 12.2 | 9.5, 15.2, 11.5 |
| 50% | 12.0, 12.6, 11.4 | 9.6, 16.6, 12.9 |

`drift` now carries 2.37 for 2.35, which is 130% of the rotors' load. No lever was found for `squeeze`: it carries 1.30 or 1.31 with shifts at 8 to 50%, with no waits, and with every port always lit. Lighting every port takes `shift` only from 1.51 to 1.52.

At 4,096 ToRs, `drift`, `squeeze` and `shift` keep their p99 and their count of circuits exactly. Before the dearer shift, their counted benchmarks' instructions were within 1%.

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
