# What the emulated queues cost

## The problem

On `squeeze` at 4,096 ToRs the hosts' queues took 2.2 cores, at 200 ns for each queue and step, and nearly all of those steps
told nothing new. A ToR's 3 KB leave the cache between one step and the next, so the cost is in how often it is touched.

Figures are processor seconds in the queues' functions, from `perf` on one simulated second, on one thread. The machine ran compilers at
a load of 30 to 60, which slows memory about twofold and varies. So each pair ran side by side, once.

| Change | `drift` | `squeeze` |
|---|---|---|
| Steps of 30 ms for 5, while a ToR has room | 2.59 to 1.89 | 3.26 to 2.19 |
| That, and the senders' status in one dense array | 1.64 to 1.07 | Not measured |

By those ratios the second change gains about a tenth by itself. The whole rehearsal of `drift` went from 9.2 to 8.0 s. The queues were 30 times their
least, and this takes off only a third.

## Long steps

Steps had also been the meter's samples. Once it read changes instead, they served only the queues. A ToR now skips turns unless it could back up,
has had flows, or has just started a heavy pair while over half full. Large changes still end a step, which leaves about 60 steps a second
for a ToR on `drift`, by arithmetic, where there were 230. The time fell by less than that, since circuits' frames and changes cost what they did.

The first version let 2.03% too much into a receiver that 400 light ToRs overloaded, against a bound of 2%: their first and last
steps had become windows of 30 ms. A ToR that starts or stops now ends its step at that instant.

Fabrics of up to 256 ToRs keep short steps, because the link model waits for the slowest.

## What did not help

| Tried | Result |
|---|---|
| Prefetching the end of each list of frames | Appending a rotor frame stayed at 2 to 3% of a rehearsal. Taken out |
| Charging a frame that fits without the book's two loops, and prefetching all its rounds | That function fell from 2% to 1% of the profile; all work on frames stayed at 0.9 s |

## What would come next

A step still visits every queue, and the feeder still sends a count for each. Queues that hold a rate, and are touched only at an edge or a frame,
would make the work follow the 0.3 million changes a second. Tiny pairs send three or four frames on each of two paths in a life of 200 ms, and those
are most of the rotor frames.
