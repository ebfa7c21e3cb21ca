# Real machines

## The problem

Everything about several machines had been tried only on one: the timing defaults were guesses, no packet had ever
been lost, and the recorder had never polled more than 16 hosts. The current figures are in
[docs/scale.md](../docs/scale.md). This records the variants behind the defaults, and what broke.

## The first tuning, which changed nothing

Each entry is one run of 5 s of `drift`, as p50 / p99 in ms. Machines have 4 cores.

| 32 machines | Clocks left to drift, 11 to 17 ms apart | Clocks set, under 1.6 ms apart | Leader's packets a second |
|---|---|---|---|
| Defaults (`batch_us` 1,412) | 19.9 / 31.8, 25.1 / 41.1 | 19.6 / 27.7, 19.9 / 32.1, 20.4 / 37.3 | 15,500 |
| `batch_us` 900 | 20.3 / 33.1, 20.1 / 28.8 | | 17,300 |
| The same, `frame_period_us` 20,000 | 20.2 / 37.4, 19.3 / 26.3 | | 17,500 |
| `batch_us` 700 | | 19.6 / 28.9, 20.8 / 35.7, 19.2 / 28.3 | 18,800 |
| `batch_us` 500 | 20.0 / 31.9, 19.4 / 29.3 | | 21,400 |
| No packet budget | 18.9 / 42.9 | | 28,600 |

I expected a shorter batch to save a millisecond or two. With clocks set it took 0.6 ms from `report_and_plan` and gave
0.5 back in `confirm`, since the leader's writes to the switches are paced at the old gap. Runs of one setting differ by
more than the settings do. Without pacing the leader breaks the budget, for 1 ms at p50.

| 128 machines | p50 / p99 | Busiest process's packets a second |
|---|---|---|
| Defaults: 123 hosts, 17 gateways, `batch_us` 1,600 | 23.6 / 37.7, 22.1 / 32.2, 22.9 / 34.3 | 18,200, and 26,000 in the third |
| No gateways | 25.5 / 56.5 | 24,200 |
| 8 gateways | 26.3 / 41.5 | 22,500 |
| `batch_us` 800 | 22.4 / 36.0 | 18,300 |
| The same, 28 gateways and 12 collectors | 22.3 / 35.3, 22.8 / 36.4 | 19,200 |
| 64 hosts and no gateways, half the machines without ToRs | 21.0 / 46.7 | 18,000 |

Gateways add three hops to a move, yet beat direct connections at 123 hosts, where pacing allows each only one write
in 5.8 ms. The defaults stayed, and their figures over six runs on two clusters were p50 22.1 to 26.2 and p99 32 to 56. At
32 machines they are in the first table. One gateway reached 26,000 packets a second, perhaps only
[by the way it was sampled](#over-the-packet-budget).

## Fewer hosts, and a machine for each process

Every variant above had kept a ToR host on each switch's machine, so a later cluster of 128 tried taking them off. It was
far quieter than the earlier ones, with round trips of about 0.8 ms, and the code had become cheaper, so compare only
within these tables. Each entry is 4 s of `drift`, as p50 / p99 in ms.

| 128 machines | Two seeds | Release and confirm, p50 |
|---|---|---|
| 123 hosts and 17 gateways, sharing with the rest | 19.9 / 34.0, 20.0 / 145 | 2.4, 2.4 |
| The same, releasing idle circuits at once | 17.5 / 23.3, 17.7 / 31.5 | 0, 2.2 |
| 64 hosts; only static and rotor switches share | 18.1 / 24.4, 18.3 / 23.0 | 0.9, 2.3 |
| **53 hosts; nothing shares** | 17.9 / 22.7, 18.1 / 22.6 | 0.9, 2.1 |
| 32 hosts; some machines idle | 17.4 / 22.0, 17.5 / 20.8 | 0.8, 1.5 |
| 53, releasing idle circuits at once | 17.4 / 21.1, 17.5 / 20.9 | 0, 2.2 |
| 53, with a packet budget of 33,000 | 16.8 / 30.4, 16.9 / 20.6 | 0.8, 1.7 |
| 53, with Reno for BBR | 18.0 / 22.9, 17.9 / 21.4 | 0.9, 2.0 |
| 53, polling for 2 ms before sleeping | 17.8 / 23.3, 17.6 / 21.5 | 0.8, 2.0 |

| 32 machines | Three groups of machines |
|---|---|
| **27 hosts** | 17.2 / 21.8, 16.9 / 25.7, 17.1 / 23.4 |
| Releasing idle circuits at once | 16.5 / 20.3, 16.3 / 22.2, 16.4 / 20.0 |
| 16 hosts, and the control path on the other 11 | 17.0 / 20.7, 17.0 / 22.4, 17.0 / 22.1 |
| The same, releasing at once | 16.4 / 19.3, 16.3 / 19.2, 16.3 / 20.3 |
| Reno | 17.2 / 22.4, 17.1 / 21.5, 17.2 / 27.9 |
| Polling for 300 µs | 18.3 / 34.6, 17.8 / 28.7, 18.2 / 34.0 |

The long tails were single machines falling off the network for some hundreds of milliseconds, in about a third of the runs. Such
a machine counted TCP timeouts to all its peers, so it was running, and it lost no time to the hypervisor. When it holds
a gateway, seven hosts stop with it; when it holds one process of 128, p99 hardly moves.

So `cluster init` now gives hosts the machines that are left. Releasing idle circuits at once saves a round trip, but
[costs a pair that pauses](idle-circuits.md) a dark time, and stays a setting.

## Waiting twice

`confirm` grew with the hosts even without gateways, and `report_and_plan` was 4 ms for two hops of 0.4. Each connection
took the pace of its busier end, so a switch with 53 hosts heard from the leader only every 2.5 ms. And a report that had
waited for its batch then waited for its connection's pace, at the host and again at the collector.

| Change | Effect |
|---|---|
| Commands keep the leader's pace | `confirm` at 53 hosts from 2.1 to 1.3 ms, the latter on 32 machines |
| Stages every 1.18 ms in place of 1.41 | 32 machines: p50 from 17.1 to 16.6; the leader from 15,700 packets a second to 18,500 |
| Stages every 0.6 ms | p50 16.3 and 22,000 packets. Not taken |
| Reports keep the collector's pace, and its updates are not paced | `report_and_plan` from 3.2 to 2.2 ms, with 32 loopback addresses for machines |

The three runs of the second row had a p99 of 19.1 to 19.3 ms. With 53 hosts crowded onto the 32 machines it was
23, 25 and, when machines dropped out, 81.

## Over the packet budget

**A ToR host at 30,900 packets a second, in one run of twelve on 32 machines.** Its role's writes were as in any other run, and
no machine's kernel had counted the 20,000 extra segments. Before the trace the recorder samples every 200 ms, and a round
takes 10. A round that ran past the start was counted, and the first regular one followed at once, so one burst stood as a
rate. On one machine, with the intervals printed, 2 runs of 100 had raised peaks, and rates had been taken over as little as 1 ms. A rate
now needs half a period.

**The leader at 25,600 to 26,300, in all six runs at 16,384 ToRs.** This one was real. Connections between replicas were not
paced, on the grounds that stages follow `batch_us`. But a planner with work in hand does not wait for the batch: it made
1,950 stages a second, not 790, and each was a write to four replicas.

| Option | Outcome |
|---|---|
| Make every stage wait for the batch | Not tried. A stage's work is capped, so this would cap the planner too |
| Pace replicas like switches | Not tried. Batches come at just that rate, so a heartbeat would make ordinary stages wait |
| **Pace them a third faster** | 20,900 packets at 16,384 ToRs and at 32,768. At 16,384 `commit` rose from 2.5 to 3.2 ms; at 4,096 it stayed at about 2.5 |

## Stalls

On the first set of 32 machines in [docs/scale.md](../docs/scale.md), p99 missed in three runs of six. The gaps in
`circuits.csv` fell on one demand-aware switch, or on the seven hosts of one collector, and lasted up to 400 ms. Those
machines resent the most segments, and lost no time to the hypervisor.

On later sets each machine also sent numbered datagrams to four others, apart from Heliostat. In the one run that missed
there, 155 of them came 25 to 65 ms late, most within the same 300 ms as the gaps; in the three runs on the last set of 32, none did.
So the stalls are below TCP. Whether the cluster's own traffic sets them off in the tunnels is not known.

## What broke

**Clocks.** The machines had no time service, and drifted apart by about 2 ms a minute. Retarget time is read on one
clock and did not care, but the split into steps showed a negative `confirm`, and the check on receive ports had more
slack than the dark time. Later runs stepped every clock to the recorder's before starting the processes.

**A clock error of 345 ms, on clocks 5 ms apart.** The recorder repeats a poll that goes unanswered, and nothing says
which request a reply answers. A late reply that arrived just after the next request looked like the quickest round
trip of all. A poll is now timed only when no other reply is owed.

**A fabric that did not drain after a partition.** For 12 s after the trace, a few megabytes at a time kept arriving by
static paths, and the links that did not balance were on two static spines. My reading, from the code: a host that
has regained only one static spine finds a route round that spine's ring, up to 4,095 hops, and each hop takes a frame
period. A relay now looks for a shorter route every 16 hops, and the next partition drained at once. That run's recording overlapped the next replay,
which made it report impossible circuits as well; that was my script's fault.

**Promise 3, reported broken after a rolling restart.** That run had 102,052 unreachable pairs, and a warning that each of
the 100 processes had stopped answering. My script stopped every supervisor when its machine's `replay` returned, 0.1 s after the
trace, while `gather` was still recording. With the script waiting for `gather`, the next two restarts broke nothing, and took 32 and 34 s.

**Placement in blocks.** Roles were dealt down the list in order, so the first half held most switches and the second
every gateway. A partition between those halves stopped nearly all traffic, and the first five machines, likely one
rack, held every replica. Roles are now dealt in steps of the golden ratio along the list.
The same partition then left about 42% of the traffic flowing.

## The leader

Before the planner's searches were cut and the leader's sockets got a thread of their own (`7ff8209`), 8,192 ToRs gave
27.5 / 45.2 with the leader at 0.87 of a core. At 16,384 it was at 1.02 in both runs, made 246 stages in 3 s, and missed
53% and 54%, with no other process above half a core. Afterwards (`ca67e0c`) the missed share was 10 to 13%. So the
fall past the leader's limit is steep. That commit's p99 was 47 to 93 ms, and I named 16,384 ToRs as the limit. With a
cheaper planner on its own thread, and the control path on its own machines, twice that size keeps up.

With its machine cut off, the first of those commits made no stage for 108 ms and the second for 87. `election_timeout_ms` of 70
gave no needless election in any run, 1% loss included, and was left alone.

## Left open

- Nothing with gateways has run on real machines since `5457c32`, so every cluster of 153 machines or more is unmeasured
  on the present code. Then, hosts returned to their own gateways about a second after a partition healed, which restarted
  their sessions, and delivery dipped to 81% for a moment.
- A stalled collector holds up all its hosts. On 32 machines five hosts lit nothing for 330 ms, though others of the same
  collector resumed after 80. My reading, from the code: a collector answers its hosts whether or not its updates reach the leader, so
  they have no reason to move.
- The planning thread's cores include its polling, and no counter separates the two, so its limit is only an estimate.
- At 16,384 ToRs, confirmations wait for the pace of 53 hosts. Fewer hosts would shorten that; it was not tried at that size.
- `frame_period_us` of 20,000 lowered p50 in three of four pairs of runs with gateways and p99 in three, but coarsens the
  model. It is not the default, and the faults were not run with it.
- Every cluster had an MTU of 60,000. By its bytes, the leader would pass the packet budget at 16,384 ToRs with one of 1,500.
