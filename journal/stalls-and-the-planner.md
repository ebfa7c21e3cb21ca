# What a stalled switch costs the planner

## The problem

[On 165 machines](165-machines.md#16384-tors), a need at 16,384 ToRs waited 80 ms before any circuit was tried. One machine met it in 12.

## Tracing it

That run had no table of hops, but it had each need's times.

| Suspect | Evidence | Verdict |
|---|---|---|
| The collectors' pace | They sent 85 MB a second. At an MTU of 1,500 the pace allows 81 to five replicas, so I believed this first. But no replica received over 11,000 packets a second, so the packets were large | A coincidence |
| TCP windows, or a limit on a frame | Most needs of one moment waited within 10 ms of each other, whatever their collector. So the queue was one, and not eight | No |
| The planner's thread | Stages came 1.7 to 2 ms apart with no pause, each with about 540 needs, which is its slice of 1,024 rows. It let three rows a ToR wait: 49,000, or 80 ms of the 600,000 that come in a second | Yes |

That left why. By `need_bench`, the 320,000 needs of a second take 0.7 of a slow core. The leaders' logs had the rest: their last 20 lines were all "has stalled", 55 and 95 times a second.
**Each stall, and each end of one, repriced all 32,768 sides and reviewed all 16,384 senders.** While any spine was stalled, each circuit that lit had its sender reviewed again. A quiet machine has no stalls, and at 4,096 ToRs the thread had time to spare.

`build/queue_bench` now plays a trace to one real planner thread, on two cores. With four switches that stop and wake for 5 to 60 ms, its first run gave a median wait of 80.0 ms, and 1.5 without them.

## Options

| Option | Outcome |
|---|---|
| Keep a slow switch closed for its whole second | Not built. Half of the switches were slow on those machines, and `squeeze` needs 14 spines of 16 |
| Lock the ports as before, but save their prices and put them back | Not built. Half of the senders get a new row during a stall, and would need a review anyway |
| **A mask of closed spines in the port table** | Chosen. Ports keep their prices, and every query that could take one finds it locked. Only senders with a dark circuit there are reviewed. The usual case pays no instruction, since the test for it replaces that for duplex links |

## Measured

The wait until a need is planned, as p50 / p90 in ms, for 2 s of `drift` at 16,384 ToRs with four stalling switches. The machine's load average was 70 to 220, and the thread got only 73 to 96% of a core. So tails are the machine's as much as ours.

| | Runs |
|---|---|
| Before | 80 / 117, 68 / 96, 76 / 99 |
| The mask | 38 / 73, 32 / 74, 1.6 / 15, 2.1 / 18 |
| The mask, and every waiting row taken in each turn | 1.0 / 3.5, 1.3 / 6.0 |
| `36ba3b68`, which has [no standing queue](a-standing-queue.md) | 2.3 / 14, 0.7 / 1.1, 0.9 / 2.4 |
| The same with no stalls | 0.9 / 1.7, 0.8 / 1.4, 0.6 / 2.7 |
| The same at 4,096 ToRs, with stalls | 0.3 / 0.4, 0.3 / 0.4, 0.4 / 0.6 |

Beside the mask's first run, one with no stalls also had 38 / 80. So the mask makes stalls free, and the thread can still be too near its limit for a queue of fixed slices. I did not run the new queue without the mask.

Until the circuit is lit, `36ba3b68` has a p99 of 36.4, 19.9 and 22.5 ms at 16,384 ToRs, against 19.8, 20.0 and 21.2 at 4,096. **Two runs of three are within the aim of 1.25 times.** This leaves out the network and the leader's loop, and only many machines can settle it.

**What stands in the way.** The thread is never idle at this size. Reviewing rows takes 19% of it, the ledger 18%, storing rows and their peaks about 20%, and finding a stall's dark circuits 2%. After a pause it catches up slowly, so a leader that loses a fifth of its time will have a long tail at 16,384 ToRs, and none at 4,096.

## Slow switches

With four of 16 switches stalling, p99 was 11 ms over calm, where the aim is 8. A slow quarter of the spines got 8% of the needs, about two in five of those met a stall, and each of those lost 7 ms more to finding out.
These are the [earlier rehearsals](slow-switches-and-leaders.md#method), as p99 in ms on three seeds. Calm was 15.4. Each row adds to the one above.

| | p99 | p99.9 |
|---|---|---|
| Before | 27.1, 26.1, 26.2 | 39, 38, 36 |
| The mask | 27.7, 25.0, 26.2 | 44, 37, 33 |
| A need that only slow spines can meet gets a second circuit, until one is lit | 23.9, 22.9, 24.1 | 40, 31, 33 |
| A slow switch counts as stalled after 3.3 ms, in place of 6.7, but never within two round trips | 21.1, 20.5, 21.4 | 30, 28, 28 |

Live, the same 198 ToRs on 66 hosts ran as processes with gateways, on an otherwise idle virtual machine of 32 AMD EPYC cores. The two programs took turns on three seeds, and differ in other changes too. A cell is p99 in ms.

| | Calm | Four switches stall | The leader and a follower stall |
|---|---|---|---|
| `d5870680` | 17.9, 15.7, 16.7 | 26.5, 27.0, 27.7 | 16.8, 16.3, 16.1 |
| `626af32f` | 16.1, 16.4, **95.8** | 22.1, 22.7, 23.5 | 16.6, 16.3, 16.2 |

So slow switches cost 6 to 7.5 ms over the two good calm runs, and the aim is met. **The third calm run is not explained.** It had a p50 of 13.8 ms, two needs never met and no drops, and its logs were not kept.
The virtual cores waited 5.2 s for their host during that seed's three runs, but 7.1 s did the older program little harm. A rehearsal of its trace gave a p99 of 15.5 ms.

I had meant to shift a circuit on a prompt spine instead, and did not build it. It darkens a busy pair for a whole dark time to save a new one about as much, and between machines its commit and release cost most of the gain. A second circuit takes only spare ports.
The quicker verdict became affordable only with the mask.

Bursts gain nothing, as they get no second circuits. With hops of 1.5 ms and one seed, `shift` went from a p99 of 37.7 ms to 36.9, and `squeeze` from 45.4 to 44.4. `squeeze` made 1.51 moves a need, for 1.46. Those two programs differ in other changes too.

## The next layouts

`cluster init` gives these for 500 machines, with `--control-only`. `tests/collector/true_load_test.cpp` has one collector bear its share of `drift` in simulated time, with every host reporting in every period. A cell is an urgent row's wait there, as p50 / p99 in ms.

| ToRs, hosts, collectors, gateways | Batch | Into the leader, MB/s | Packets of 30 kB | Of 1,448 bytes | The same, with ages that yield |
|---|---|---|---|---|---|
| 16,384, 118, 8, 17, as on 165 machines | 1.4 | 50 | 0.7 / 1.4 | 0.7 / 1.4 | The same |
| 4,096, 431, 15, 32 | 1.7 | 20 | 1.0 / 1.7 | 1.0 / 1.7 | The same |
| 16,384, 431, 15, 32 | 1.7 | 59 | 1.0 / 1.7 | 2.6 / 5.8 | 1.6 / 4.0 |
| 4,096, 4,096, 45, 96 | 3.1 | 32 | 1.1 / 3.1 | 6.1 / 11.2 | 1.3 / 3.1 |

With large packets nothing waits beyond a batch. The pace then allows 340 MB a second, and no connection carries over 6.3 MB a second, where one between those machines can carry 60.
With ordinary packets it allows 16, so second copies stop. With a host for each ToR, hosts' ages then filled the rest, and needs queued behind them. Ages now go a period later when a collector's share runs short.
**16,384 ToRs on 431 hosts at an MTU of 1,500 still queue a little,** and want a larger budget. The test leaves that case out.

The planner's load depends only on the ToRs. What a host for each ToR does cost is the batch: 66 connections share the leader's packets, so by arithmetic a need waits about 1.5 ms longer than on 431 hosts.

That layout was prepared in full, and run in the small: 182 hosts on 32 of 60 network namespaces, with two collectors at their true load of 91 hosts. It was ready in 2.7 s, and met every need. A collector took at most 14,300 packets a second, of its 25,000, and a gateway 10,400.
A host took 3% of a core and 21 MiB, so the 12 or 13 on one machine need about 0.4 of a core, before tunnels. `cluster init` had dealt such hosts over the collectors', gateways' and switches' machines too, and no longer does. The recorder has never had 4,096 hosts, and will ask each only every 0.8 s.
