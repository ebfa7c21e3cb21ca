# Sending a need's messages by two paths

## The problem

Between machines, p99 is set by single late packets. In rehearsal, sending each message twice took it from 48, 60 and 43 ms to 28, 34 and 36 for `drift`, `squeeze` and `shift`,
or to 31, 41 and 37 within the same count of packets. But rehearsal draws two thirds of a packet's delay afresh for each copy, which nobody had measured.

**The question for real machines:** when a message is late, is its copy on time, if that goes by a second connection, as a datagram, or through a third machine?
One machine cannot say, as it has no path. Three small ones can, with `bench/two_paths.py`.

## It is not

These are p99 of the one-way delay beyond the quickest, in ms, at each of three virtual machines of 3 cores. A column counts whichever came first, the message or that copy.

| Messages a second | Alone | A second connection | A datagram | Through a third machine |
|---|---|---|---|---|
| 200 | 4.6, 6.0, 8.7 | 4.3, 5.1, 8.7 | 4.5, 5.4, 7.8 | 4.4, 6.0, 7.8 |
| 500 | 3.3, 2.2, 7.9 | 3.2, 1.9, 7.5 | 3.2, 2.0, 7.9 | 3.2, 2.2, 7.6 |
| 1,500 | 4.5, 1.8, 8.2 | 4.3, 1.8, 7.5 | 4.5, 1.8, 7.5 | 4.3, 1.8, 7.7 |
| 2,500 | 3.1, 1.5, 3.9 | 2.9, 1.3, 3.7 | 3.1, 1.3, 3.9 | 3.0, 1.5, 3.8 |
| 500, beside `squeeze` on 16 machines: their mean | 8.3 | 7.9 | 7.6 | 7.4 |

Rehearsal's draws would take off more than half. A real copy takes off 5%, or 10% under load for three times the packets. So the delay belongs to the machine at either end, and not to the way between.
The hypervisor took up to 39% of a machine's time in the loaded runs, and that stops every path at once.

**So copies were not built.** They would have met a target in rehearsal, by an error of its model, and doubled the packets of real clusters for nothing. That target, 30, 38 and 33 ms, is missed.
A physical network that loses packets, or spreads connections over paths with queues of their own, may answer otherwise: run the script there first.

I left rehearsal's model as it is. It was fitted to whole runs with one copy of each message, and predicts those. It must not be used to judge copies.

## A wrong guess: sleeping processors

Delays were longest at the lowest rate, so I guessed that the hypervisor is slow to wake an idle processor, and that keeping each awake would help. A loop at idle priority on every core made p99
11 to 13 ms in all nine samples, against 1.0 to 3.5 without it, in turn. So nothing polls between machines.

## What is left

If delay belongs to machines, the way to shorten the tail is to pass through fewer of them, and to load them less.

**The second question for real machines:** under the load of 4,096 ToRs, which of these lowers p99: fewer bytes, reports straight to the leader, reports by both routes, or less emulated traffic?
It takes the 16 machines on which 0.6.0 was timed, since fewer would put replicas beside hosts. Each cell is one run of 3 s, as p50 / p99 in ms, on machines of 8 cores.

| | `drift` | `squeeze` | `shift` | Metering and the report's way, p50 |
|---|---|---|---|---|
| 0.6.0 | 32 / 61 | 39 / 114 | 28 / 47 | 10.5, 9.1, 7.3 |
| [Demand as changes](demand-as-changes.md). Each row below adds to this one | 26 / 48 | 32 / 65 | 27 / 42 | 7.2, 7.9, 6.1 |
| **Reports straight to the leader** | 19 / 30 | 25 / 49 | 23 / 54 | 2.9, 3.1, 2.3 |
| The same, and at once to the collector too | 18 / 33 | 30 / 52 | 36 / 103, with an election | 2.5, 4.8, 4.5 |
| Emulated frames every 40 ms | 20 / 51 | 24 / 43 | 23 / 43 | 4.0, 5.5, 4.2 |
| Reno for BBR | 22 / 50 | 30 / 84 | 24 / 41 | 5.0, 7.0, 4.9 |
| A bare loop with the same hops, and no emulation, collectors or encryption | 17 / 27 | 18 / 32 | 20 / 39 | |

Stolen time changed from run to run by more than these variants do, so only the last column is clear. The straight route was kept. Coarser frames would change what is emulated, and Reno shows nothing.
The switches of these runs are in [paths/report-route-switches.patch](paths/report-route-switches.patch).

## What makes the rehearsed tail

`drift` with the fabric for many machines, which has 48 hosts. Each row changes one thing, and gives the median p50 and each p99 of four seeds, in ms.

| | p50 | p99 |
|---|---|---|
| As it was | 22.1 | 53, 54, 54, 55 |
| Every write is late by the mean jitter | 21.2 | 23, 24, 24, 24 |
| That only for reports | 21.2 | 39, 43, 46, 49 |
| All jitter belongs to the sending machine | 21.6 | 42, 46, 57, 58 |
| Urgent reports half as often | 22.2 | 51, 54, 55, 60 |
| A switch counts as stalled after 6 ms, not 15 | 22.2 | 47, 53, 53, 57 |
| Not even bursts go straight to the leader | 22.2 | 48, 48, 56, 64 |
| Every urgent report goes straight, a write in 7.5 ms | 22.8 | 40, 43, 43, 46 |
| That, and by the collector too | 21.6 | 37, 40, 45, 45 |

So the product's own waits give 24 ms, and the rest is the network. One write in 400 is over 10 ms late, and holds up all that follow it on its connection. Half of the slowest needs' time went on the two hops of the report.

I built the last row, since it goes around a machine, which is where real delays arise. On five fresh seeds, the median p99 of `drift`, `squeeze` and `shift` went from 48, 53 and 42 to 43, 52 and 41.

**Real machines refused it.** These are three runs each, in turn, with 44 hosts and 6 gateways on 16 machines.

| | One route | Both |
|---|---|---|
| `drift`, p99 | 60, 81, 63 | 66, 72, 66 |
| `squeeze`, p50 | 42, 39, 55 | 89, 48, 65 |
| `squeeze`, needs never met | 1,827; 860; 12,596 | 73,005; 16,699; 46,868 |

I suppose that the leader's loop, which then reads each row twice, falls behind. The code is in [paths/reports-both-ways.patch](paths/reports-both-ways.patch), and the rehearsed p99 stays at 48, 53 and 42.

What is left is the prepare, the command and the confirmation, each on the only connection between its two machines. With perfect reports p99 is still 44, so 30 needs the copies that real machines do not reward.
