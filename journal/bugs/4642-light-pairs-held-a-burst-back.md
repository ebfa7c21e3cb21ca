# 4642. Light pairs held a burst back

**Found by** a model that tested the placer, in rehearsals of a shift in which each ToR also names 30 pairs of 12 Gbit/s.

**Cause.** The placer leaves a side to the front if its needs exceed its spare ports. It judged that by all traffic without circuits, including pairs that are too light for one.
So sides with ports for every need looked short, and a third of the needs waited until the board had caught up.

**Fix.** That sum is still the quick test while slices come. Before the swaps, the placer counts the circuits that the remaining needs want at each side, and serves those that have the ports.

Each ToR sends 95 Gbit/s to 13 others, of which 6 change every 70 ms. By the fast engine, one seed, p50 / p99 in ms:

| ToRs | Without the placer | Before | After |
|---|---|---|---|
| 1,024 | 12.2 / 12.8 | 12.8 / 14.1 | 12.9 / 13.0 |
| 4,096 | 14.2 / 17.2 | 14.9 / 20.5 | 15.6 / 16.7 |

**What is left.** These needs wait for the last slice, and share a stage with the swaps, so p50 is worse. Counting as each row is read would mend that, at a cost to every need.

**Test.** `PlacerTest.PairsThatAreTooLightForACircuitDoNotHoldABurstBack`.
