# Aggregation must not change what is dropped

## The problem

400 streams of 2.5 Gb/s into one ToR of 4,096, a third of what its rotors carry, lost 30 GB of 62.5. The rack matrix of the
Facebook coflow trace, as steady rates on 150 ToRs of 4,096, lost 8 to 13%. The packet engine cannot run at that size, and the
one test of a large cluster's grain had a single circuit, so nothing had shown it. All figures here are from rehearsals, which are exact.

There were four causes, of which only the first had been suspected.

| Cause | Change |
|---|---|
| A tiny pair gathered for 24 periods, and its frame named only the last. Pairs that began together looked like a burst of 24 times their rate | Each pair keeps the span of its own bytes |
| Within a span, bytes were taken to be even. When one set of senders took over from another, both were smeared into the same round | A pair gathers only while its rate is steady. Other frames are marked, and may be placed anywhere in their span |
| A late frame could queue, but not use the spare room of the rounds after its own, which had gone by | The book keeps each round's queue, and pushes the excess forward |
| A ToR took its own host as a sample of the fabric. With one job on ToRs 0 to 255 it expected 16 times its real transit, and 1.13 TB was dropped in the first periods | Hosts tell one switch their load, and it tells them the mean. That caps the prediction |

## What a receiver should do with a frame of unknown timing

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Never gather | Tiny pairs are two thirds of all pairs, so rotor frames would be many times as many |
| Name the right span, and spread evenly | Mends the fan-in, but not the handover. Steps of 5 ms smear by up to 1.25 ms, and the relays of 128 ToRs queue 0.08 ms |
| A period of slack in every queue | A real incast of 30 ms would get 40 ms of capacity |
| Treat every span as a window | A real incast of 100 ms would get all the capacity that gathered background traffic had used |
| **Even where the sender saw a steady rate, a window where it did not** | |

A window is charged to its first round, and its bytes may wait until its last without counting against the queue. The limits
then form a flow network, so admitting frames greedily in any order gives the same total; a test compares that with a plain queue.
An incast that does not fit can still drop too little in its first and last round. Over 500 ms the error is under 2%, at three grains.

The property test keeps two receivers 90 to 99% full from changing sets of senders, at random sizes, periods and numbers of hosts,
with and without stalls. It passed 1,000 seeds, and 60 at full size, before the fourth cause was found: its senders never load
their own uplinks. That cause came from asking what else depends on how ToRs are grouped, and has its own test.

For that cause, holding the doubtful bytes until the transit frames had come was rejected: it would delay every real overflow by
60 ms. Predicting only what the host itself proves would let a burst from all ToRs through at twice the rotors' capacity. With the
cap, a permutation of 2,500 Gb/s from all 4,096 ToRs drops 61.5 TB in 200 ms, where it dropped 61.8.

## Buffers

A flow of 72 bytes was sent in 20 ns, and that rate times half a rotor cycle is 1,152,000 bytes. The level is now capped by what has
come. The queueing delay still uses the uncapped figure, since each of those bytes does wait half a cycle.

## Servers' links

Against the completion times that the authors of Opera publish, flows of 1 to 15 MB took 0.17 of theirs, being given all six servers'
links. They now take 0.96. Flows of 15 MB or more went from 0.11 to 0.64: they run at line rate here and well below it there.

A rate cap on each flow would have been one column in place of three, but an incast into one server would still have finished six
times too soon. Delaying only the completion time would have left demand at six times the truth for a sixth of the time. So a source
shares each server's link among its flows, and a receiver runs one more queue for each busy server.

The first version named servers even at one host a ToR, and so changed traces that users already compare. There the rack's rate is
the server's link, so those stay as they were.
