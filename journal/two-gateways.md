# Two gateways, or none

## The problem

A host sent everything by one gateway, and left it only after 250 ms of silence and a handshake. On 500 noisy machines, calm hosts behind a slow gateway never had 1.9% of their needs met.
On one machine, stalling a quarter of the gateways and collectors for 5 to 60 ms at a time took p99 from 17 ms to 71. [Streams](any-route.md) had made copies harmless, but nothing sent any.

## What was chosen

**A host keeps four gateways connected, and uses the best two.** Two fixed ones are too often both slow: with a third of all machines slow, that is one host in nine.
Release requests, releases and confirmations go by both. Each route carries an unbroken run of numbers, so the second also gets the unacknowledged renewal before them, and the receiver still needs no buffer.
Leases and the stream's rules are unchanged, and `spec/routes.pml` already allowed any choice of routes.

**A delay is counted from the first answer to the same round of questions.** A stall of the host, or an overload of everything, then counts against nobody. That one rule replaced trials, probation, wariness and going home.

**Being overdue is judged for a gateway, and not for a message.** A downlink is acknowledged only by the next renewal, up to 100 ms later, so a timer on each message would be either slow or wrong.
A gateway in use that is silent for longer than usual starts a round. If it then falls behind, another takes its place, and is given all that is unacknowledged, and the last heartbeat of each emulated link.
Without that heartbeat the worst silence is, by arithmetic, 280 ms, and a link counts as quiet at 250.

**The first gateway is the witness of a death.** One that takes its place is asked whether the far end is still connected. That ended [4301](bugs/4301-a-death-beside-a-gateways-was-never-counted.md)'s double count.

**Pace.** A host's two connections share the rate that its one had. Those between gateways and switches keep theirs, as they are the busy ones.

## The rival: straight between host and switch

Urgent messages go on a connection of their own to each demand-aware switch, and only renewals pass a gateway. It uses the same streams, and is in [paths/straight-to-the-switch.patch](paths/straight-to-the-switch.patch).

These are 198 ToRs on 66 hosts with 13 gateways, on an idle virtual machine with 32 AMD EPYC cores, under 5 s of `drift`. Stalls are as above. The two took turns, on fresh seeds, at `368eee93`.
That commit also sends demand by two collectors and works around slow switches and leaders, so only the second row is this change alone. A cell lists each run's p99, in ms. Every need was met.

| Stalled | [Before](first-timings-of-0.9.0.md) | Two gateways | Straight |
|---|---|---|---|
| Nothing | 17.2, 17.2, 17.2 | 15.6, 22.5, 16.2 | 15.2, 15.1, 15.5 |
| Gateways | Not run alone | 15.7, 15.9, 15.4 | 17.6, 15.1, 15.2 |
| Gateways and collectors | 71, 72, 66 | 16.0, 18.1, 15.7, 16.5, 15.6, 44.0 | 15.1, 18.5, 15.4, 15.1, 15.2, 15.0 |
| Those, demand-aware switches and replicas | 132, 106, 117 | 26.7, 27.1, 27.8 | 26.4, 25.1, 27.2 |
| p50, calm | 13.4 | 13.3, 15.6, 13.3 | 13.0, 13.0, 13.0 |
| Processor seconds of a whole turn | | 1,622, 1,588, 1,588 | 1,722, 1,707, 1,707 |

The run of 44 ms was not traced. It had stalled one collector and three gateways for frames, and none for control. No run of that row with two gateways stalled more than two of the seven for control; three are stalled only in virtual time.
One run of two gateways with everything stalled dropped 0.01 GB, and no other dropped any. Each turn ended with 130 emulated hosts and 780 ToRs, which overwhelmed the machine under both designs, in all six runs.

**At 66 hosts the rival is a little faster:** 0.3 ms at p50, and about 0.6 at p99. On real machines, where a hop takes 1.2 ms or more, it should gain more. It was not kept, for what it costs as hosts grow. These are by arithmetic, at 45 µs a packet.

| Hosts | 66 | 400 | 865 | 4,096 |
|---|---|---|---|---|
| A switch writes once to every host, straight, ms | 3.0 | 18 | 39 | 184 |
| The same through the gateways for control | 0.3 | 0.7 | 1.0 | 4.3 |
| Connections of a switch, straight; through gateways | 79; 13 | 430; 30 | 910; 45 | 4,192; 96 |

A burst has each switch write to most hosts twice. So the two should cross between 100 and 200 hosts, and up to 64 there are no gateways anyway. A third way of connecting, for the band between, needs a gain that is measured on real machines.

## Other measurements

On a machine at a load of 50 to 90, in one run each unless two are given.

| | Before | After |
|---|---|---|
| p99 with 3 of 10 gateways stalling, 96 ToRs on 8 hosts, and nothing else changed | 63 ms | 22 ms |
| Dropped when a gateway for frames is paused three times for 0.4 s, 64 ToRs on 4 hosts | 167 GB | Nothing |
| Dropped with too few cores: 96 ToRs on 12 hosts and 6 gateways, all on four shared cores | 163 GB; nothing | Nothing; nothing |

## Tests

The routings reach their process only through `RoutingPorts`, so `tests/live/virtual_gateways.h` runs the real ones in virtual time, under stalls, deaths and cuts. Without the copies, the repeated heartbeat, the witness's answer and the fix of 4321, 11 of its cases fail.
The fault simulation still has no gateways. Its trial of stalls holds all messages between some hosts and the switches, again and again, which is the worst that stalling gateways can do to the nodes.

## What failed

**The first ranking made a crowded start worse.** `bench/crowded-start` took 19 to 32 s, or failed, against 11 to 18. I guessed that the spare connections' packets were too many. They were 3 a second each.
A count of changes showed the cause: four of the 20 hosts changed gateway every second, and each change left links quiet for a moment. Where connections [take turns](taking-turns.md), a busy one answers later than an idle one, so the gateway in use always looked the slowest.
And rounds were then 2 s apart, so a delay was forgotten after one round, and the host went back. Now delays within four round trips are ignored, and a delay is remembered for a number of rounds. Starts then took 12, 13 and 15 s.

**A thread for every small host,** with only two gateways, failed that start in three runs of three, as it had [before](any-route.md#what-was-measured). It doubles the busy connections. So only hosts with four or more gateways have one, which includes every layout that has gateways by default.

**Waiting up to 2 s before the kernel resends** on a crowded network changed nothing: 12, 14 and 17 s. It was not kept.

## What is left

- On 165 real machines, with 75 hosts of one core, a confirmation's two hops took 4.7 to 7.3 ms at the median, and hosts were short of processor time for their packets. The rival saves a hop and a copy, so it may well win at that size. It has yet to be run there.
- Hosts leave slow gateways for calm ones, whose connections are still paced as if the load were even.
- Renewals and their answers are still 320 of a host's messages a second at rest. The questions are 44, about what the gateways' heartbeats were.
  With reports on change too, six hosts of five ToRs each sent and received 535 a second in all, over 8 s, against 3,480 [before](heartbeats.md). That is under a sixth, but the cluster had 8 hosts and 8 gateways, not 865 and 46.
