# The link model's cost follows change

## The problem

The traces here imitate a site's flow records. Each rack holds four conversations that last minutes, whose rates wander, and each is exported every 30 s at a time of its own. A few racks are far busier than the rest,
and once, for two minutes, a few are refilled from 24 others. A rack makes about 500 rows an hour. The *packet fabric* has 3,200 Gb/s a rack into a network that is three times oversubscribed, and eight duplex circuits.

`perf` on one thread showed two different causes.

| Trace | Core-seconds | In the link model | Why |
|---|---|---|---|
| Five minutes, 4,096 ToRs, packet fabric | 113 | Over 90% | With no rotors, the solver of rotors found every source short of room. So each solution unfolded, solved and compared the shares of every pair |
| The same, default fabric | 10.6 | Half | The shortcut for links far from full held, but only for 30 ms. Then all 4,096 ToRs were solved again, to find a transit that had moved by far less than hosts are told of |

The least cost is one update of a few sums for each change. The rest of the engine took about 20 µs a row.

## What was done

**A packet network alone** has a solver of its own in the rotors' place, `NoRotors`. It sums the streams from each ToR, to each ToR and through the core. A solution looks only at sources beyond their link,
at those beyond an even share of the core if the core is nearly full, and at those that send to a full receiver if circuits could relieve it. If there are none, a change needs no solution.

A sender takes more than an even share of the core only if the model tells it of spare room. These ways to tell it were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Keep every ToR beyond its even share in each solution | Near the fabric's capacity that is a good part of all ToRs, so the cost would still follow the fabric |
| Let a sender that has been told nothing fill its link | It would change small fabrics and rotor fabrics too, and a host whose answers are late would overfill the core |
| A new field in the answer | It says no more than a share can |
| **One standing share for all ToRs, which assures nothing and shows a whole link as spare** | It is told to all when first needed, and taken back when the core has less than a link left or a flow appears |

**Rotors** are solved again only when the mean transit, plus what the largest change at any receiver can do to its weight as a relay, has moved by a sixteenth of a link. Hosts were already told only of changes of a quarter of a link.
Near the limit both shrink with the spare room. Spread traffic, queues at relays, flows, and the end of all transit still bring a solution as before.

## What each gains

One run each on one thread, on a machine at a load of 60 to 110, with reading, scoring and writing.

| Trace | Change | Before, core-seconds | After | µs a row after |
|---|---|---|---|---|
| Five minutes, 4,096 ToRs, packet fabric | `NoRotors` | 113 | 3.2 | 17 |
| Half an hour, 256 ToRs, packet fabric | `NoRotors` | 9.8 | 0.8 | 12 |
| Five minutes of it at 3 times the day's top, where receivers begin to drop | `NoRotors` | 2.2 | 0.8 | 76 |
| The same at 4 times, with 0.55% dropped | `NoRotors` | 5.1 | 2.2 | 210 |
| Five minutes, 4,096 ToRs, default fabric | Solving on drift | 10.6 | 4.3 | 23 |

In all five, the stages, retarget times, shares of paths, drops and queueing were the same in every digit that the summary prints.

`tests/data_plane/running_sums_test.cpp` holds both against full solutions on seeded traffic. Without relays, each ToR may send the same within 0.3%, through a full core and back.

**A wrong guess.** I expected the same with relays. But where the core is full and the circuits are too few for all who ask, single ToRs differed by up to 10%, either way. Circuits are dealt in turns over a few rounds,
and the sources now come in another order, which is the likely cause. The fabric's sum agrees within 0.3%, so that is what the test compares there.

A model that did not write this compared the programs from before and after it on 36 random traces at 140 ToRs: a full core, an incast, spread traffic, flows, a slow ramp and rotors, with and without circuits.
Dropped bytes agreed within 0.2%, except for spread traffic on packets and circuits, where both traces dropped 1.4% more than before. The cause of that was not traced. Most of the rotor traces were overloaded, and none had a drain.

## What stands in the way now

An hour at 4,096 ToRs on the default fabric takes 57 core-seconds on four threads, and the leader's thread has 25 of them. Its profile is flat: `Ledger::book` 7%, the forecaster's visits 5%, demand peaks 4%.
So the real planner, on one thread, bounds what cores gain. At 256 ToRs on the default fabric, `RotorLoads` in the planner is half of 75 µs a row.

At twice that load it is 80%, and the default fabric costs 25 core-milliseconds for each second of trace. At six times, relays are overloaded, the link model dominates again, and it costs 190.
`RotorLoads` has since come to list each sender's slots once, and not in every round. That took two minutes of records at twice the load from 3.8 to 2.6 core-seconds, with the same summary. A larger gain needs `Room` to build it less often.

Static spines with no rotors are still solved whole at each change. So was a packet network of up to 128 ToRs, until it too got `NoRotors`: ten minutes of records at 128 ToRs took 0.41 core-seconds in place of 6.3.
That has a price, as spread traffic is no longer parted by receiver. Where three of 24 ToRs send to all at 1.4 or 2 times their link, circuits relay 6% less, and 1.4 to 1.7% less is delivered.
The packet engine delivers 11 to 41% more than either model there, so this errs a little further the same way. The test that shows bug 3312 had to go from 288 to 280 Gb/s to go on showing it.

## On a quiet machine

Three runs of `rehearse --engine fast` at `f1dc94f4`, on an otherwise idle virtual machine with 32 AMD EPYC cores. The trace is an hour at 4,096 ToRs, with 2.08 million rows, of seed 1: no fresh seed was timed. The hypervisor withheld some time in the first run.

| Fabric | Seconds | Aim | Core-seconds, with the kernel's | Most MiB |
|---|---|---|---|---|
| Default | 17.7, 14.5, 14.8 | 25 | 56, 47, 48 | 386 |
| Packet | 54.0, 38.8, 38.7 | 60 | 95, 74, 74 | 407 |
