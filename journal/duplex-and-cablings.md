# Planning duplex links, and under a cabling

## Problem

The planner took each spine for one switch of one-way ports. Switches that are sold have 576 ports at most, and most transceivers need light both ways.

## Duplex

| Option | Why or why not |
|---|---|
| One port for each ToR, with each link owned by its lower end and both rows merged there | Not built. Pricing, the ledger and `Room` all work by sender and by direction, so each would need a second version |
| Halving worths, so that a link's sum fits the same scale | Not built. The sum of two staircases is no staircase, so a pair's claim would need two totals in the hottest loop |
| **Two one-way circuits, each priced by its own sender, and added up when a port is looked at** | Reviews, the ledger and `Room` are unchanged. A ToR's two sides are neighbouring cache lines, and the sum is six vector instructions |

Odd cycles needed no code of their own. A trial locks what it places, so a chain that comes round fails, and the [repacker](repacking.md) takes a detour. Random pairings that need every port, on 10 to 200 ToRs, are met whole.
Of 24 rehearsals of tori, cubes and pairings that need every port, none dropped after 0.6 s. Over 24 small cases together, the wiring is within 3% of the best of all.

## Bundles

A fibre is one more thing to evict for, at the price of the bundle's lightest circuit. So every search prices fibres without knowing of them, and idle circuits that hold fibres give way at once.
I expected to need balancing over bundles at 300 ports, where one has 21 fibres for a mean of 20.9 circuits when full. First fit met every need of `squeeze` and `shift` without it.

An operator's change takes a fibre from a circuit that is going anyway, since two changes can each wait for the other's. While planning is paused it takes no other, as that would undo a part of the operator's own wiring without a word.

## Results

Rehearsed at 4,096 ToRs for 1 s, one seed, and scored from the circuits alone. No run had a circuit that its equipment could not hold. Figures are for `drift`, `squeeze` and `shift`.

| Fabric and traffic | Result |
|---|---|
| Ideal, traffic both ways | p99 11.3, 13.8 and 13.8 ms |
| Duplex, two stages of 576 ports, traffic both ways | Every need met; p99 11.3, 14.9 and 15.0 ms; 1.06, 1.21 and 1.33 moves a need |
| The same, traffic one way | Missed share 0.121, 0.405 and 0.121 |
| One-way, two stages of 300 ports | Every need of `squeeze` and `shift` met; p99 15.5 ms on `shift`, against 13.8 |
| One-way, `spread` of 576 ports, before the changes below | Missed share 0.160, 0.308 and 0.269 |

At 512 ToRs the two missed shares on `squeeze` are 0.362 and 0.291. So the advisers are probably short of time at 4,096, where some 20,000 pairs wait, and not short of better moves.

That was only partly right. Under `spread`, a side with spare ports on spines that do not join the pair never looked full, so no trade was ever tried. Such a pair now has trades of its own, and two paid shifts where others wait.
With that, the later work on the planner's speed, and traces of 2 s, two fresh seeds give 0.291 and 0.292 under `spread`, and 0.379 and 0.377 under duplex. Those changes were not measured apart. At 300 ports, `shift` takes 14.1 ms.

## Slow devices

With 40 to 65 ms a command, one at a time, 512 ToRs carry 85% of what 48 rotors do on two-way `drift`, and 89% on `training`, or 92% with notices. The aim was 100.
At the rotors' limit, every drop of `drift` is in its first 200 ms, when the background starts before any circuit can be lit. `training` drops for its first second and a half, and hardly at all once it has been learned. Keeping every port lit did not help it.

## What a burst costs

The first version rehearsed `shift` at 13.6 ms, better than the ideal fabric. That was false: a fit was charged one unit, and really took three times as long. Charged in full, it was 17.5 ms.

| Each added to the last | A duplex burst of `need_bench`, as a multiple of a plain one |
|---|---|
| A sorted list of each bundle's senders | About 3 |
| A bit for each sender, and a ToR's row and column in one word | About 2.7 |
| The front reads no row: a need carries how many circuits its pair wants, and the reverse half is priced later | About 2.1 |

These were timed on a loaded machine, in turn with the plain burst. A fit is now charged four units under duplex or a cabling. That was measured with both, and may be too much for either alone.
