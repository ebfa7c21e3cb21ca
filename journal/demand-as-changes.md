# Demand as changes, and a shorter way for it

## The problem

On `squeeze` at 4,096 ToRs, collectors sent the replicas 119 MB a second, and hosts sent the collectors about 70. A row was sent whole, though two or three of its pairs had changed, or none.
The report was the longest hop between machines, and the bytes ruled out sending it straight to the leader.

## From collectors to replicas

| Option | Outcome |
|---|---|
| Send followers less, or less often | Not built. A new leader would have to ask for rows before it could plan |
| Compress frames | Not built. It costs both ends time for each byte, and rows repeat across messages, not within one |
| **Each row as its difference from the last** | 119 MB a second became 20, on 16 machines |

A leader may have a row from its host before it has it from the collector. So a change names the report that it starts from and the one that it makes. A replica passes over what it has, and asks for everything again
if it lacks the start. Until then it counts that host as silent, so it never plans on a wrong row. Changes that wait for a slow replica turn into whole rows once those would be shorter, which bounds the queue.

To see that a new leader is as quick, I killed the leader 1 to 9 ms into a burst of rehearsed `squeeze` at 1,024 ToRs. These are p99 in ms of the needs that began in the next 10 ms, with all the changes of this page.

| | 0.6.0 | Now |
|---|---|---|
| One machine, three seeds | 14.3, 14.9, 14.5 | 14.3, 15.5, 14.7 |
| Many machines, nine seeds: least, median and most | 43, 49, 67 | 40, 53, 96 |

Between machines it was slower on six seeds of the nine, which is within the noise of that network. I did not trace the run of 96 ms.

## From hosts

The same form could not go into the protocol here: a report may be lost, and a host changes collectors, so each would need acknowledgements. But a TCP connection loses nothing while it lasts.
So the transport packs reports for each connection, and the state machines, their models and the fault simulation see whole rows as before. A reader that lacks a change's start, as after a test's isolation, asks the writer to start afresh.
It is on only with a packet budget, since on one machine bytes are cheaper than the work.

I expected fewer bytes to shorten a burst. In rehearsal they gained nothing by themselves, as the second row below shows. What they buy is room in the leader's budget.

## Straight to the leader, within its budget

Rehearsed with the fabric for many machines in docs/scale.md, which has 48 hosts. Each cell is p50 / p99 in ms, the median of three seeds of 1 s. Under 8 ms at p99 is noise.

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| Changes from collectors only | 22.2 / 49 | 26.0 / 57 | 27.5 / 47 |
| Hosts' reports at 15% of their size. The rows below add to this one | 22.2 / 51 | 25.9 / 57 | 27.7 / 44 |
| Log entries at 60% of theirs, and confirmations at 35% | 22.3 / 54 | 25.7 / 56 | 25.3 / 41 |
| The leader writes to switches twice as often | 22.2 / 57 | 26.0 / 56 | 28.3 / 51 |
| Straight to the leader, a write every 4 ms | 20.7 / 43 | 24.4 / 52 | 24.1 / 39 |
| The same, and at once to the collector too | 20.5 / 43 | 24.6 / 51 | 24.2 / 38 |
| The same, a write every 1.2 ms | 19.0 / 39 | 21.7 / 52 | 24.2 / 38 |
| **As built: at this size, only bursts go straight** | 22.2 / 45 | 24.8 / 56 | 23.4 / 39 |

The three rows that always go straight do not pay for their packets: 48 hosts at 4 ms add 12,000 a second, and their acknowledgements, to a leader that already writes about 20,000.
So hosts share a third of its budget. If that gives each a write every 4 ms, every urgent report goes straight; a longer wait would cost more than the hop saves. Otherwise only bursts do, which take few writes and gain most.
With 11 hosts on real machines the leader's busiest second went from at most 18,000 packets to 22,000, and [the report's way](two-paths.md#what-is-left) from 4 to 8 ms to about 3.

## An agent behind a gateway

A host with gateways had one thread for its agent and its emulator, since both use the gateway's one connection. A second connection would have doubled a gateway's peers, and halved the pace of each.
So the agent's thread owns the connection and passes frames on, as it already did for demand-aware switches. Like any host, it takes a second thread only with 16 ToRs and two cores, so the layout for 1,000 machines,
with five ToRs to a host, gains nothing.

## Does the straight route stay?

On [16 machines](faults-between-machines.md#against-060), p99 had looked worse than 0.6.0's, and the leader's extra packets were the suspect. So I timed one build with the route on and off, in turn, on six fresh seeds.
Each cell has the medians of p50 / p99 in ms, and each run's p99. The worst machine lost 16 to 55% of its time.

| | Straight | By collectors |
|---|---|---|
| `drift` | 18.4 / 33: 28, 56, 32, 32, 34, never | 21.0 / 42: 31, 75, 32, 43, 41, 74 |
| `squeeze` | 22.6 / 50: 52, 80, 42, 51, 48, 42 | 24.0 / 51: 52, 119, 45, 50, 43, 63 |
| `shift` | 19.9 / 42: 58, 62, 37, 32, 47, 37 | 22.8 / 56: 58, 53, 37, 41, 63, 95 |
| The leader's packets a second on `drift` | 22,000 | 15,400 |

It stays. I did not trace the run that left 3% of its needs unmet; one machine lost 54% of its time in it.

The route had also cost an upgrade step, since a host behind a firewall sent its urgent reports into a dial that never ended. Now the transport says at once that there is no connection, and the report goes by the collector in the next turn.
A model that tested this put 128 ToRs' hosts in network namespaces whose firewalls dropped all packets to the controllers. All 6,279 needs were met, with p50 12.7 ms and p99 19.5.
None went unmet when the firewall rose midway, or rejected. But those runs repeated a trace that had been learned, so they show less.

## The last two bytes

Collectors sent 20.8 MB a second on `squeeze`, against a target of 20. A row's free buffer changes every time, and took up to four bytes. Hosts now round it down to 64 KiB as they pack it, if 4 MiB are free. The same six runs had 19.1.
