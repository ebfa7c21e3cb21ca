# Whose traffic suffered

**Problem.** Results said how many bytes dropped, and at which ToR, but not whose they were. Frames of streams name no source, and the fast engine adds steady rates up by receiver.

## Where to count

| Option | Verdict |
|---|---|
| Put the source in every frame, and count at receivers | Not built. A receiver's book drops whichever frame comes last, so one host's senders would lose everything in an incast. The fast engine has no frames for steady ToRs |
| Share a receiver's drops by what each pair sent it in the whole run | Not built. It blames a pair that sent an hour before the overload |
| Streams at their source, flows at their receiver, and receivers' drops shared by path and time | Chosen |

A source reports a *stretch* whenever a pair's rate changes by a quarter. Receivers report losses in windows of 5 ms. Both go to scratch files, and at the end each stretch loses the share that its
path to that receiver lost meanwhile. The shares take about 2 million bins, so when thousands of receivers lose bytes over a long trace, a bin is some hundreds of times shorter than the run, and no less.
All sums across threads are of integers, so the file is the same on any number of them.

The columns are then made to match the summary exactly. On 60 seeded mixes in both engines, without faults, that moved under 0.01% of the bytes. With a killed or paused process it moved up to 0.12%, as frames took other paths than their sources chose.
Streams in flight at a fault have no known pair. Spreading them would name innocent pairs, so they get a row of their own. At first that row also had the spread traffic for a dead host, 18% of one trace, which the switches now report.

The link model has relays' queues only as one sum. It goes to the bytes that were sent while their path was losing some, or that a receiver held back. So that part of a pair's delay is an estimate. Without faults the pairs' mean is the summary's within 1% or 0.15 µs. With a dead host it was up to 1.2 µs lower, probably as pairs that delivered nothing show no mean.

## Live runs

They had no such file at first, as we feared for the hosts' loop. But an agent takes its turn before its emulator, or has a thread of its own.

| Option | Verdict |
|---|---|
| Work it out from the trace and circuits.csv | Not built. It would pass a model's drops off as measured |
| Send the tallies as events | Not built. Events pass through the agent's thread, and would queue ahead of those that the score needs |
| Keep them at the host until the run ends | Not built. A host that dies would take all of its pairs with it |
| Queue them, and hand over up to 2,048 beside each record | Chosen. The observer sums them with the rehearsal's code |

A host hands over its open stretches once a second. It queues at most 524,288 notes. If the observer misses any, a warning replaces the file, since matching the summary would hide the gap.

`heliostat run` on 3 s of `drift` at 1,024 ToRs, with 170,592 pairs, ran twice each way, in turn, on a busy machine. The later build has other changes too.

| | Core-seconds of all processes | p99, ms |
|---|---|---|
| Without the file | 34.0, 39.1 | 28.8, 13.7 |
| With it | 35.9, 39.9 | 19.8, 13.2 |

So any cost in latency is below this noise. Larger fabrics and several machines were not measured. Hosts keep their tallies even when nobody records.

## Cost

Core-seconds on one thread of a busy machine, two runs each. `drift` is the worst case, as nearly each of its 506,000 rows is another pair.

| Step | `drift`, 4,096 ToRs, 2 s, fast | The same, full | 102,000 flows, fast |
|---|---|---|---|
| Without the file | 3.8, 4.1 | 14.6, 15.1 | 2.0, 2.2 |
| First version (in another minute, against 4.1, 14.2 and 1.7) | 6.2, 6.4 | 16.3, 18.0 | 2.3, 2.5 |
| Tallies of 2 or 3 cache lines, prefetched, and no hash table before the sorter | 5.1, 5.1 | 15.4, 16.0 | 2.2, 2.4 |

Two million rows of other pairs, which pass the limit, took 19.5 core-seconds and 396 MB, against 16.0 and 203. With spare threads the file is written beside the scoring.

We had guessed a few percent for the first version. It missed the cache on every pair of a ToR at each of that ToR's changes.
