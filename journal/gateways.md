# Gateways and pacing

## The problem

On virtual machines a process should stay under 25,000 packets a second each way. With 1,000 ToR hosts, one frame from
each every 10 ms is already 100,000 packets at every switch, over 1,000 connections. Urgent reports put collectors and
the leader over the budget as well.

## What was chosen, and why

**A gateway belongs to the transport.** It swaps two bytes of a frame's header and copies it to another connection. The
state machines do not know of it, so the handshake has one form, and the simulator and the models need no second one.
The sender marks each frame as urgent or not, so the gateway never decodes. Order holds because a session uses one
gateway at a time, and a move that loses frames shows as a gap, which closes the session.

They are used only [when machines are too many to do without](scale.md#fewer-hosts-and-a-machine-for-each-process).

**Holding back frames that are not urgent is not enough.** By arithmetic, a demand-aware switch at 11,000 moves a second
has something urgent for most gateways at every stage. So every connection also has a rate of writes, derived from the
cluster file alone, and both ends keep to it. That bounds what a process receives without any signalling. Tiers of
1.5 √hosts gateways and 0.7 √hosts collectors give each process about 50 busy connections at 1,000 hosts.

## What was measured

Real timing, 1,024 ToRs of `drift` on 8 hosts and 2 gateways, with the budget scaled down so that each connection had
the rate it would have at 1,000 hosts. Counts are from `ss`, for the busiest switch-to-gateway connection. One run each.

| Pacing | Writes allowed a second | With data | All packets | Gateway's peak, of its budget |
|---|---|---|---|---|
| Fixed gap, 70% of the budget | 343 | 295 | 301 | 9,558 of 15,700 |
| Bursts of 8, 90% | 458 | 461 | 522 | 13,094 of 16,300 |

The first guess was that bare acknowledgements could double the count, hence 70%. They added 2% and 13%, because
traffic flows both ways. At 90%, 48 connections like the busiest would come to 25,056, so the share is now 85%.

A fixed gap also delayed an urgent frame after any recent write, even on a connection far under its rate, which a small
burst avoids. Retarget p50 was 42.6 ms with the gap, and 21.6 and 32.8 ms in two runs with bursts, the first over Unix
sockets. Builds were loading the machine, so these do not show how much is due to the change.

1,000 host processes, 48 gateways and 23 collectors on one machine, at 4,096 ToRs. Every period was stretched tenfold and
the budget cut to 2,500, since 32 cores cannot carry that many hosts at full speed.

| Role | Connections | Peak packets a second, either way: all of `drift` | A twentieth of its hot spots |
|---|---|---|---|
| ToR host | 6 to 8 | 235 | 148 |
| Gateway | 86 | 1,472 | 1,524 |
| Demand-aware switch | 55 | 843 | 1,194 |
| Collector | 56 to 95 | 1,532 | 1,108 |
| Leader | 45 | 685 | 1,779 |

On all of `drift` the machine was still saturated and most needs went unmet, so that column is too low to prove the
budget. On the lighter trace it kept up, with a p50 of 131 ms against a dark time of 100. An earlier light run, straight
after the [storm of handshakes](transport.md#a-storm-of-handshakes), had a gateway at 2,991 for a reason that was not
found. [On 1,000 real machines](scale.md#1000-machines) the busiest process reached 18,200, and a gateway 14,100.

## What failed

At first a host left its gateway after 250 ms of silence by the clock. On an overloaded machine, 123 hosts moved 468
times in one short run, and each move closed 64 sessions. A host that has stalled cannot tell that from a silent
gateway, and when everything is slow no other gateway is better. Silence is now counted in checks that the host really
made, and a host moves only to a gateway that has answered. A later overloaded run of that cluster, with eight times
the ToRs, had 26 moves.

## What limits it

Gateways cut packets, not messages. Each rotor switch still decodes and encodes one message a host each frame period,
100,000 a second each way at 1,000 hosts. A longer `frame_period_us` is the remedy. I expected to need it
at that size; with rotor messages sent every second period, a rotor switch took a third of a core at 860 hosts.

## Passing the gateways by

On 260 machines, with 162 hosts of one core each. One run each, as p50 / p99 in ms.

| | `drift` | `shift` | Ready after | A host's machine is busy |
|---|---|---|---|---|
| 20 gateways | 30.8 / 64 | 38.7 / 96 | 1.6 s | 45% |
| None | 46.0 / never | 46.2 / 132 | 7.4 s | 86% |

That sends frames directly too. A build in which only control goes directly was not made, on this arithmetic. A packet costs these machines about 45 µs. In a `shift`, each demand-aware
switch writes to every host twice: 15 ms with 162 hosts and 78 with 865, against 2 and 4 through gateways. The hop saved is 1.2 ms each time. On `drift` it might pay at 162 hosts, where
`confirm` takes 4.4 to 5.2 ms through a gateway, against 1.4 to 1.8 for 48 hosts that connect directly.

## Asking a thousand processes

`status`, and each replica that is scraped, connects to every process. All questions left in one burst, on a replica's own machine and ahead of its heartbeats. Now 128 go at once and the rest at
4,000 a second, or 1,000 if each needs a handshake. I did not see the burst cause an election; the change is a precaution.

Trying it found a real fault. The transport hid a lost gateway from every node, since hosts and switches hear of the peers beyond it instead. So a client never learned that a gateway
had refused it, and `status` on a stopped cluster of 1,000 waited 6 s. It now takes 1.

With 1,000 processes on one loaded machine, a replica's first scrape took 7 to 10 s and later ones 0.3, or 1.3 when 80 hosts had just been paused. It held 1,072 descriptors. A handshake costs the client 3.7 ms, two thirds
of it in elliptic curves: these machines' OpenSSL settings put P-384 first, which is 25 times slower than X25519. That is the operator's policy, so Heliostat leaves it alone.
