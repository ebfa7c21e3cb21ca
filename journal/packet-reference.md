# The packet-level reference

## Problem

The rate model settles queues in 5 ms steps and sends 10 ms frames, while a rotor slot lasts 5 µs. Closed forms
cover only the simplest traffic, so it needed a check that has real slots and
packets and shares no forwarding code with it.

## Design

The engine was written from the forwarding rules in words. It takes its circuits from a rehearsal's
`circuits.csv` instead of running the planner, so that a difference can only come from the data plane. There is
one event for each packet on each link. Two rules were later aligned with the rate model's code, which differed
from the words: a pair's streams go before its flows, and spread traffic may take two hops.

## What the comparison found

The engine passed its closed forms at once. Yet the first comparison, seven workloads at 64 ToRs, missed on all seven,
and both sides had faults. Errors below are the rate model's against the engine of the time.

In the rate model:

| Symptom | Cause | Before | After |
|---|---|---|---|
| Incast delivered too much | A receiver could borrow the idle period before a burst | +18% | +0.5% |
| Too many direct bytes | A step averaged over a circuit coming up, or a backlog clearing | +9%, +11% | under 0.1% |
| Too few direct bytes in a permutation | Transit was taken off every slot alike | -7.6% | -0.1% |
| Too many static bytes for flows | A pair's 16 routes share last hops, and so get about two thirds of 16 links | +43% | +3.6% |
| Too few static bytes under incast, after that fix | Sources are not slowed, so their split was not the receiver's | -26% | -1.6% |
| Too few static bytes in a spill | A slot holds 37 packets, not 37.5 | -6.7% | -1.7% |
| Too few static bytes at 100 ToRs | A spare slot to a relay seldom has a spare slot onward | -9.4% | -2.9% |

The first fix for the permutation, taking no transit off a pair's direct slot, was wrong the other way: +29% on
`squeeze` at 64 ToRs. Exempting only the pair's own detours gives +10% there.

In the engine. Each of these changes also brought the two closer, so the reason for each is given:

| Symptom | Cause, and change | Median completion, engine |
|---|---|---|
| An incast's flows all ended together | A flow's last bytes waited for a direct slot that transit never freed. The wait now allows for transit | 3,373 to 2,651 µs, with the next change |
| Short flows were slow | Flows filled transit queues to four slots, the level at which streams are dropped. They now yield at one | 54 to 39 µs |
| Sources of an incast differed twofold in rate | Nothing shared a receiver out. Receivers now grant packets in turn | 2,611 to 2,866 µs |
| Short flows paid a second cycle | A relay admitted 37.5 packets' worth to a slot that carries 37 | 39 to 35 µs |

The grants are an assumption that both engines now make. Without them the rate model's median was 0 to 26% above
the engine's on six incasts, since unfair sharing finishes some flows early. A real transport that shares unfairly
would show the same.

## The second round

After those changes, static bytes still missed on two of 18 workloads, and the split of rotor bytes into direct and
relayed on five. Other seeds and sizes were worse than the listed ones: static bytes from -17% to +21%, and a median
completion time of +21%. The engine was not changed in this round.

| Symptom | Cause | Before | After |
|---|---|---|---|
| A stream incast had direct bytes | Transit was taken evenly off all slots. A ToR now takes what its host's other ToRs relay to a destination off its slots to that destination | 2.8 GB for 0.2 MB | Under 1% of the bytes |
| Too many direct bytes on `squeeze` | The same | +10% | +2% |
| Static bytes of short incasts, either way | Frames come after the receiver has served their flows, and it had forgotten by then what to recount | -17%, +21% | +1.6%, +4.2% |
| Static bytes of a few large flows | They got the average pair's share of last hops, and now get their own | -5.4%, +7.0% | 0.0%, -1.8% |
| Short flows were slow, more so in larger fabrics | The wait was the longest of one draw for each relay. But generated rotors give the relays of one slot the same onward slot. It is now read from the schedule | 40 µs for 32 at 256 ToRs | 33 |
| Too few direct bytes at 20 ToRs | Spread traffic was held to the slots of the poorest pair, for all pairs | -26% | -1.8% |
| Too many static bytes in an incast | A flow's last slot's worth never takes a static route | +6.1% | +4.6% |

The first guess for the short incasts was that only the bytes served after a source had finished were being recounted.
Recounting the whole flow is right, and changed nothing until the receiver kept what it knew.

Counting flows in the transit to each destination was tried, and made direct bytes -10.6% on `flows`: a flow of 200 µs
stays in the host's sample until its ToR's next step. The receiver already allows for flows, so they are left out.

The sample is unbiased but noisy, and with four ToRs a host one neighbour stands for five. Relayed bytes on `squeeze`
at 16 ToRs were +0.9, +14.2, +7.3, +0.1 and -4.3% on five seeds, where the even share gave about -10%. Shrinking the
sample toward the mean needs a weight that only these workloads could have set, and would bring back the incast's
direct bytes. Relabelling at the receiver would be exact, but needs each pair's own times in every frame, and would hold
every direct byte back for a few periods. Neither was built.

On one set of 25 workloads that no change had been made for, the misses fell from ten to two.

## Speed

Millions of packets a second at 128 ToRs, from `build/packet_bench`, on one core of a shared AMD EPYC machine. One run
each, with other work running; the same build varied by up to 30% between runs.

| Version | Uniform | Permutation | Overload | Flows |
|---|---|---|---|---|
| A `std::deque` for each queue, one heap of events | 0.84 | 0.61 | 0.55 | 0.43 |
| Linked cells in one pool for each ToR | 1.30 | 1.12 | 0.50 | 0.39 |
| Uplink events in a FIFO beside the heap | 1.65 | 1.06 | 0.94 | 0.80 |
| Prefetch a queue's next cell; routes stored by source | 1.64 | 1.30 | 1.05 | 1.32 |
| With the changes of behaviour above, timed later | 1.82 | 1.96 | 2.00 | 1.42 |

At 32 ToRs the last version moves 2.5 to 5.9. In the first version the heap took about 13% of the time; cache misses on
65,000 queues took most of it, and are still the limit.
