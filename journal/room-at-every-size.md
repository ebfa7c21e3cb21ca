# Room on the relays, at every size

## The problem

The check of the rotors' relays followed a few dozen pairs. Among more, a drain took too many circuits, and up to 1.9% dropped for good ([816](bugs/816-drain-among-many-pairs-overfilled-relays.md)).
It also left drained ToRs out, so beside one it asked for room three times over, and one absent rack held back drains that fitted ([814](bugs/814-one-absent-rack-holds-back-drains.md)). Those files have the margins that were tried first.

## The design

Senders fill slots in proportion to their room. So the whole fabric's transit tilts each pair's bytes onto its spare slots, and onto relays that receive little. A circuit that goes can thus overfill any receiver's relays, which following a few dozen pairs cannot show.

`RotorBound` makes one pass over all pairs, and takes both effects to meet at one relay of each receiver. It counts drained ToRs, so its yes lifts the rule of three times the room.
A move that gains nothing needs that yes. Only up to 128 ToRs may the older estimate overrule a no. Rotors that are not generated keep the older check.

## Each step's gain

All eight demand-aware spines were drained in the fast engine, at 30 to 95% and at 103 to 130% of what fits without circuits. Half of the fabrics had absent racks. A loss is 0.001% or more.

| 398 cases used for tuning, 16 to 700 ToRs | Drop |
|---|---|
| Before | 12 |
| The new estimate, overruled wherever the older one could follow all pairs, and no threefold margin beside drained ToRs | 8 |
| Overruled only up to 128 ToRs, the two effects multiplied, and that margin lifted only by its yes | 0 |

The guess that following every pair would be exact was wrong: lone pairs then filled links to the brim. Both later rows also counted the older estimate's links as full at 95%, which the product does not.

| 300 fresh cases, 16 to 4,096 ToRs | Before | After |
|---|---|---|
| Of 150 overloads, drop because of the drain | 7 | 0 |
| Of 150 that fit, wait | 75 | 62 |

Nineteen more drains are done. Six that were done now wait, at 73 to 90% of the limit. Four tuning cases and three fresh ones dropped before the drain and alike in both builds, and are not counted as losses.

## What is left

- Room three times over is still asked beside drained static or rotor ports, and beside drained ToRs if the estimate says no.
- Two in five of the loads that fit still wait.
- A sweep five times as large found losses where the older estimate may overrule: bug [971](bugs/971-drain-under-a-ring-dropped.md).
- The effect on the live loop was not timed. That on dry runs is in [their file](dry-runs.md#beside-absent-racks).
