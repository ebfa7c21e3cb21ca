# Two routes on 165 machines

## The question

On 500 machines, 0.8.0's needs waited for slow gateways, up to 7% were never met, and terabytes were dropped with no fault.
Urgent messages now take two gateways and two collectors. On one machine that hides a stalling process in the middle. Does it on real machines, what sets p99 next, and how far is that from the bare loop?
165 machines are about the fewest that have gateways.

## The first run

This was `368eee93`, at 4,096 ToRs, by `bench/machines`, with two seeds. One virtual machine of 8 cores recorded, five of 6 held the replicas, 45 had 3 cores, and 114 had one.
That gave 75 hosts, 13 gateways and 7 collectors, or 118, 17 and 8 with `--control-only`. Traffic between machines passes tunnels that use their own cores, at an MTU of 60,000. Processors differ up to twofold.
A hop took 1.2 to 2.0 ms. So **the limit was 16 to 20 ms**: the dark time, two reads of counters, planning and four hops. A need that evicts adds two hops and a sync, for 19 to 25.

| p50 / p99 in ms, for each run | With emulation | `--control-only` | Bare loop |
|---|---|---|---|
| `drift` | 34 / 90, 31 / 69 | 28 / 56, 26 / 59 | 21 / 49, 22 / never |
| `shift` | 37 / 65, 37 / 60 | 34 / 58, 33 / 56 | 24 / 50, 26 / 58 |
| Never met, at most | 0.020% | 0.015% | 1.4% |
| The same, between hosts that lost under 5% of their time | 0.001% | 0.002% | 3.4% |

Nothing was dropped, no promise was broken, and each cluster was ready in under 2 s. One turn had a change of term.

**A slow collector no longer shows.** Between calm hosts on `drift` with `--control-only`, p99 was 49, 47 and 45 ms where the first collector lost under 5%, 5 to 20% and 20 to 40% of its time.
The bare loop has one route, and in one run it left 1.4% of its needs unmet.

**The machines were full of packets.** On `drift` with emulation, the median host was idle for 13% of its time, and had a thread waiting for its core for 88%. Collectors were idle for a third, and took up to 21,000 packets a second.
Round trips rise from about 15,000. Our own computing was only 19% of a host and 8% of a collector.

**Hops cost about twice the wire.** A report's two hops took 5.5 ms at the median, a prepare's one took 2.5 to 2.9, and a confirmation's two took 4.7 to 7.3. Pacing holds each message for its connection's next packet.
Confirmation was the largest part of the need at p99 on `drift`, at 18 ms.

## The second question: which design?

One machine cannot choose between these, since its hops cost almost nothing and its packets are cheap. On the same 165 machines, in turn on the same traces:
is it faster to send releases and confirmations straight between host and switch than by two gateways? What does the second copy gain? How much of a hop is pacing, and do fewer reports help full collectors?
After that: how does the finished design compare with 0.8.0 and the bare loop, how soon does it recover from faults, and does it hold at 16,384 ToRs?
