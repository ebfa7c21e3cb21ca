# Moving the lead away from bad links

## The problem

Measured at 128 ToRs with five replicas, where p50 is otherwise 12 ms:

| Fault | 0.6.0 |
|---|---|
| The leader's links are 25 ms slower | p50 is 119 ms for as long as that lasts, and `status` is healthy |
| The leader is cut from the switches or the collectors | Stops for 1.7 to 1.9 s |
| Every replica is 45 ms from the fabric | Stops, as every report is stale |

The leader compared itself with the other voters only once a node was silent, every 250 ms, and only by how many nodes answered.

## The rule

Each replica can time its links with an `Echo`. The leader always does, every 60 ms, and has the voters do so while any answer is late. It hands over to a voter whose worst of the last second is clearly better than its own present.
A leader may step down at any time, so safety does not rest on this, and no Spin model changed.

Most of the design is about not handing over.

| What looks like a bad link | What tells it apart |
|---|---|
| A node is down or slow for everyone | The voter's figures are taken after the leader's, and it gives a node up sooner |
| A node comes back, and a voter hears it first | The voter reports its worst of a second |
| The leader was paused or busy | Silence counts in rounds, not time. What a round's answers have in common is left out. The margin grows with the lateness of the leader's own turns |
| The followers stall | Only their quickest answers count. Otherwise a starved follower would look better placed than its leader |
| Leading itself slows the links, as under a packet budget | The margin includes the pacing. A successor that does no better must be twice as bad again before it hands on |

## What was tried

| Option | Result |
|---|---|
| Time the heartbeats and updates that flow anyway | On paper. It costs no messages, but followers have no such traffic, so their figures could not be compared with the leader's |
| Go on asking with `RecordRequest` | On paper. It is bulk, so it waits behind emulated frames, and its answer lists every host |
| Every voter probes all the time | On paper. It would save 100 ms, for five times the messages of an idle cluster's probes |
| Four better answers in a row | One needless hand-over in 20 s of `squeeze` at 256 ToRs, on a machine with a load of 42 on 32 cores. The leader's window still held rounds from before the voter began |
| **Better for six rounds, with the leader's own lateness in the margin** | None in 40 s, at a load of 55. Those two changes were not measured apart |
| Hand over at once to any voter that reaches more | With a fifth of one machine's packets dropped, the lead moved three more times in 2 s, and came back to that machine. It also had a switch, whose retransmissions left it silent to each replica in turn |
| **At once only if most switches or all collectors are lost, and else after a second** | Built |

## Replicas that are far away

A row's age is bounded from above by the whole round trip, so 45 ms each way is 90, against a `stale_after_ms` of 40. Lateness that every collector has at its best says nothing about a host, and no other path would be fresher.
So that much is added to the limit, up to `quiet_after_ms`. A collector does the same for its hosts. One collector that is later than another is still left.

Raising `stale_after_ms` by itself, as a setting, would also serve, but the distance can come with a fault, and a dead host would then be noticed late for ever.
The watch for stalled switches also allows for the usual round trip.

## Tests

`tests/sim/bad_links_test.cpp` holds the times, in virtual time: a new need is served in under 20 ms from 500 ms after the leader's links turn slow or lossy, and from 300 ms after a cut. The fault simulation has a trial of these faults.

## On real processes

A model that tested the core timed these with `tests/history/recovery.py`. The manual has the figures.

- At a load of 100 on 32 cores, the relay that spoils the links starved. p50 was 45 ms with no fault, and one cut brought five elections. Those runs say nothing of the product.
- The two runs that missed 300 ms had no need wait over 167 ms. Stray late needs kept them from ten good ones in a row. Three clusters or more shared the machine, each behind a relay in Python.
- A loss was first imitated by holding a fifth of the data for 12 ms. p50 went from 13 to 24 ms, and the lead moved in one run of three. The gauge leaves out the worst round and the links to followers, and the relay's own delay is in the margin.
  With the kernel dropping packets and no relay, it moved once in each of ten runs. The rule was left alone, as a lower margin had brought needless hand-overs. That was wrong: see [bug 970](bugs/970-a-lossy-leader-handed-over-late.md).

Nine more runs, at a load of 125 to 155, each had one hand-over, and no need waited over 186 ms. One, with a flapping link, counted as recovered only after 405 ms; a fifth of its needs were late throughout.
Four [real cuts between machines](../docs/scale.md#failures) each cost under 250 ms. So I did not shorten the rounds, which would bring more of [bug 700](bugs/700-lead-passes-round-under-a-low-budget.md).
