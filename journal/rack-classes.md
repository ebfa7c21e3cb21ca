# Racks that differ

## The problem

A model that tried the product as a buyer could not describe its site: some racks on all demand-aware spines, some on a few and most on none, with packet links of several speeds. Nor could it price a build in phases.

## A missing port

| Option | Verdict |
|---|---|
| A standing drain of each missing port | It plans well: 88% direct against 93%, with half of 64 racks on half of the spines. But there can be only 4,096 drains, 512 of them slowed a rehearsal from 0.7 s to over 40, and an undrain would make a port appear |
| A bundle of no fibres for each such pair | Every count of fibres would then refuse it with no new rule. But a spine of one device has no tables of bundles, and would need them for this alone |
| **A mask of spines for each class** | Chosen. `Cabling::joins` and the count of ports read it, so pins, schedules, restores and reservations follow from rules that they had |

To the planner, a missing port has failed for good. That took about 20 lines, and holds for all four policies.

A class stores only the keys that it sets. So a sweep of `packet.gbps` moves the racks that have no speed of their own. A sweep of the spines' counts renumbers the spines, and each class keeps its places among the demand-aware ones.

The first plan refused masks beside a generated pattern of several devices. But the commonest mixed site has 64 racks on one 64-port device among 256 racks, which is such a case.
So a pattern is laid over the racks that each spine has. With no classes the fibres are the same as before.

A spine with fewer than two racks is refused. It could carry nothing, and would have no device for its agent to drive.

## A packet speed for each class

The core is the sum of the links, over the oversubscription. It is shared evenly, which is what the packet engine does, as each ToR has one packet in it at a time.

A sender with no word from the link model keeps to the share that it is sure of. My first version took the mean. With no oversubscription, that held a fast rack below its own link for no reason.
The sure share is the level at which the links, each cut to it, fill the core.

Two shortcuts compared the busiest ToR with the one speed: the link model's running sums, and the fast engine's test for receivers that could lack room. The slowest speed in its place would have been right, but a fast rack would then
always have looked full. So the first keeps a maximum for each speed, and the second takes each rack's extra speed off its load.

## Circuits of several speeds

A circuit runs at the speed of its slower end. Emulation, reservations, forecasts and the score ask the fabric for each pair's speed. The planner was the choice, as it prices a port by its traffic in 14 bits, where 8,192 stood for one link.

| Option | Verdict |
|---|---|
| Price each circuit by how full it is | Hardly a line changes. But a full slow circuit would evict a fast one that carries three times as much, and every conversion back to a rate would be wrong |
| Wider prices | Sixteen ports would no longer fit one vector register |
| **8,192 stands for the fastest circuit, and each pair's claim has the size of its own** | Chosen. The slowest then have fewer steps, so speeds may differ by at most eight times |

Looking up each pair's speed cost a fabric with one speed 3% more instructions for a need of `drift`, and 9% more for a burst of `shift`. That broke three of the limits in `test_planner_cost.py`.
The planner is already compiled twice, the second time for over 64 spines. So only that build looks speeds up, and fabrics with faster classes use it. It is the slower one, and was not timed live with them.

The planner also reckons the traffic of all dark circuits as their number times a link. I first took the fastest speed for that everywhere. One fast rack among 64 then made it light fillers all over the fabric.
Where that sum only decides on fillers, it now takes the racks' mean speed. Where it guards against drops, it keeps the fastest. This is a second of `drift` at 64 ToRs, seed 77, by the fast engine, before bursts had a placer of their own:

| Fabric | p99, ms | Moves a need | Direct share |
|---|---|---|---|
| No classes | 11.29 | 1.05 | 0.934 |
| One rack at 800 Gb/s, by the fastest speed | 11.88 | 1.98 | 0.941 |
| The same, by the mean | 11.63 | 1.06 | 0.934 |
| Half of the racks with four times the traffic among them, and no class | Never met | 1.15 | 0.803 |
| The same, with those at 400 Gb/s | 11.70 | 1.06 | 0.935 |

I did not trace the 0.3 ms that the one fast rack still cost. Several of the planner's margins are shares of the fastest circuit, and so are wider for slow pairs.

## Older files

The classes are one more entry among a cluster's settings, a checksum of ports and speeds. It is left out if no rack differs, so the checksums that 0.8.0 stored still hold. Names and prices are not in it, and `fabric apply` changes them freely.

With no classes, 18 rehearsals gave the same files as before, byte for byte: three shapes at 160 ToRs, on three fabrics, in two engines.

## What the fault simulation found

One seed in eight has a trial with classes. Its two kinds of failure were both in the trial itself, and a model that did not write the changes checked them.

- Overloads were sized by the fastest rack. Flows are never dropped, so gigabytes into a rack of 50 Gb/s outlasted the trial.
- A class can leave a cabled spine with one device. The commands turn a drain of that into a drain of the spine, but the simulated operator did not. A new leader then did it, in an entry that no request stood behind.
