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

On the first set of 32 machines [below](#retarget-time), p99 missed in three runs of six. The gaps in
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

- With `5457c32`, hosts returned to their own gateways about a second after a partition healed, which restarted
  their sessions, and delivery dipped to 81% for a moment.
- A stalled collector holds up all its hosts. On 32 machines five hosts lit nothing for 330 ms, though others of the same
  collector resumed after 80. My reading, from the code: a collector answers its hosts whether or not its updates reach the leader, so
  they have no reason to move.
- The planning thread's cores include its polling, and no counter separates the two, so its limit is only an estimate.
- At 16,384 ToRs, confirmations wait for the pace of 53 hosts. Fewer hosts would shorten that; it was not tried at that size.
- `frame_period_us` of 20,000 lowered p50 in three of four pairs of runs with gateways and p99 in three, but coarsens the
  model. It is not the default, and the faults were not run with it.
- Every cluster had an MTU of 60,000. By its bytes, the leader would pass the packet budget at 16,384 ToRs with one of 1,500.

## 0.5.0 on machines too small for it

Earlier clusters of 32 had 4 cores a machine. With 2, I expected the 16 cores that the processes use to fit easily in 64. They did not: the
median machine was 72 to 93% busy, so most of the time went elsewhere, to the tunnels, the feeders and the hypervisor. Only the last was measured apart.
A quarter of the ToRs saved little (12.6 cores against 15 to 16 on `drift`), which suggests that the cost follows connections and not rows.
Both versions were overloaded. The p50 of `drift`, `squeeze` and `shift` was 74, 131 and 38 ms, against 91, never and 51 for 0.4.0, and only `shift` had a p99: 85 against 121.

All three `squeeze` runs dropped 0.3 to 0.5% of their bytes as `lease_expired`. That was [the audit forgetting grants](grants.md#how-long-the-audit-remembers).
[Larger clusters](many-machines.md) came later.

Each run reused the cluster's folder with an empty data folder. From the second on, the replicas of both versions logged that their disks had gone back in time, and then
formed the cluster before the trace began.

## Figures of earlier versions

These were the manual's figures up to 0.4.0, and "now" in them means that time. All but the first set are of versions that had no prepares, planner threads or shortcuts for reports.

### Shortly before 0.4.0, on 102 machines

**Steady traffic is faster than in 0.3.0, and bursts are slower.** All three traces miss the aim for p99.

Commit `3698795` and 0.3.0 took turns on the same virtual machines, with freshly started processes, 4,096 ToRs and 3 s of each trace. The cluster came from
`cluster init --tor-hosts 35 --collectors 6`. A replica's machine had 4 cores, most static and rotor switches' 1, and the others' 3. Round trips were 2.2 to 3.7 ms
with no delay added, the MTU was 60,000, and chrony kept the clocks within 3.5 ms. Traffic passes through tunnels that use the machines' own cores, and
speeds vary between machines by up to twice. A separate program scored `circuits.csv`. Every promise held in every run.

A cell gives three seeds in order, in ms, with the median in bold.

| Trace | Version | p50 | p99 | Aim | Needs never met | Moves a need | Direct share | Cores in all |
|---|---|---|---|---|---|---|---|---|
| `drift` | `3698795` | 14.2, 15.1, 14.1 | **23.3**, 25.7, 23.1 | 19 | 0, 0, 0 | 1.03 | 0.920 | 25.6 |
| | 0.3.0 | 18.9, 19.3, 18.5 | 27.7, **27.3**, 25.1 | | 0, 7, 35 | 1.02 | 0.906 | 19.1 |
| `squeeze` | `3698795` | 18.7, 18.8, 18.5 | **40.9**, 37.9, 43.3 | 23 | 4, 0, 0 | 1.15 | 0.907 | 29.8 |
| | 0.3.0 | 20.3, 20.9, 20.3 | 34.3, **35.3**, 35.8 | | 0, 0, 0 | 1.14 | 0.906 | 23.4 |
| `shift` | `3698795` | 29.2, 27.7, 29.3 | 40.6, **39.4**, 37.8 | 23 | 0, 0, 0 | 1.00 | 0.883 | 14.0 |
| | 0.3.0 | 25.8, 24.3, 25.3 | **34.8**, 32.0, 37.0 | | 0, 0, 0 | 1.00 | 0.894 | 11.7 |

In `shift` the median commit takes 7 ms, against 3.7.

| On `drift` | Cores, `3698795` / 0.3.0 | Most packets a second in any of the nine runs, in / out |
|---|---|---|
| Controllers | 2.5 / 1.5 | 20,600 / 24,500 |
| Collectors | 2.0 / 1.2 | 20,200 / 18,600 |
| Demand-aware switches | 5.1 / 3.8 | 17,800 / 21,000 |
| ToR hosts | 13.9 / 10.6 | 14,700 / 10,500 |

| One run each | Outcome |
|---|---|
| The leader's machine cut off for 4 s of 12, on `drift` | The longest wait was 98 ms, and p99 27.2. Every need was met, and nothing was dropped |
| 6 s of training jobs, learned | 78% of needs were met within 1 ms, and all in the end. The missed share was 3.9%, against 11.2% for waiting one dark time |
| The same, with `replay --host --notices` on each of the 35 hosts' machines | **Far worse.** A controller took 46,000 packets a second. The missed share was 35%, and 15,288 needs were never met |

Each of those machines sends every replica its notices up to once a millisecond, and that is outside the packet budget. Send notices from one machine or a few.

#### What rehearsal predicts

`bench/128-machines.toml`, on the same traces, gives a p50 / p99 of 14.1 / 21.7 for `drift`, 15.7 / 26.5 for `squeeze` and 19.8 / 27.4 for `shift`.
That is within 7% for `drift`, and 30 to 35% too low at p99 for the bursts. It charges nothing for bytes, and has 53 hosts.

No live run had an MTU of 1,500. This table counts the rehearsed writes of each role's busiest process, over 0.8 s of steady running. TCP's own acknowledgements are not included.

| Thousands a second, out / in | `drift` | `squeeze` | `drift`, cut to an MTU of 1,500 | `squeeze`, the same |
|---|---|---|---|---|
| Leader | 21.6 / 15.0 | 20.9 / 15.1 | 24.2 / 22.1 | **29.3 / 31.0** |
| Collector | 15.4 / 11.1 | 16.6 / 11.2 | 22.0 / 14.3 | **28.3** / 16.5 |
| Demand-aware switch | 12.9 / 14.5 | 17.6 / 15.9 | 12.9 / 14.5 | 17.8 / 16.3 |
| ToR host | 4.8 / 4.9 | 5.9 / 7.1 | 5.1 / 4.9 | 6.9 / 7.6 |

Pacing bounds writes and not bytes, so with 1,500-byte packets `squeeze` passes the budget of 25,000.

### Method of the earlier runs

Each run replays 5 s of `heliostat trace generate drift`, with a seed of its own, on freshly started processes. The
fabric is the default one of 4,096 ToRs, with the placement and timing that `cluster init` chooses, and the steps are those
in [Clusters](../docs/cluster.md#on-several-machines). Figures come from the summary that `cluster gather` writes. Every such
run is listed, and every promise held in each.

The machines are virtual, on shared AMD EPYC servers, with one more to record. Their traffic passes through tunnels that
use the machines' own cores, with an MTU of 60,000, so a network of 1,500-byte packets would count more of them. Speeds
vary between runs, and by up to twice between machines. chrony kept the clocks. Round trips of about 2 ms were made by
adding delay.

| Machines | Cores of each | ToR hosts | Collectors | Gateways |
|---|---|---|---|---|
| 32 | 4 | 27 | 4 | 0 |
| 128 | 6 for a replica, 1 for a static or rotor switch, 3 for each other process | 53 | 6 | 0 |

Each letter below is a separate set of machines. C and E ran commit `e2e8251`. A and B ran `f95d342` and D `b1abaa5`,
in which writes between replicas were not yet [paced](../docs/internals/network.md#pacing).

### Retarget time

Times are in ms, and the floor is the dark time of 10. A cell gives three runs in order, and "never" means that the
percentile fell among needs never met. The round trip is the median over processes of the shortest seen.

| Machines | Round trip | p50 | p99 | p99.9 | Missed share, % | Clock error, at most |
|---|---|---|---|---|---|---|
| 32, A | 0.9 | 15.5, 15.5, 15.5 | 21.7, **82.4**, 19.2 | 125, never, 123 | 5.5, 6.0, 5.5 | 1.2 |
| 32, B | 1.1 | 15.5, 15.3, 15.2 | 18.4, 18.0, 17.7 | 22, 34, 19 | 5.3, 5.3, 5.2 | 1.4 |
| 32, A | 2.0 | 19.6, 19.4, 19.5 | **never**, **36.2**, 23.4 | never, 131, 266 | 8.6, 6.9, 6.9 | 2.3 |
| 32, B | 2.3 | 19.1, 19.0, 19.1 | 23.0, **48.6**, 22.9 | 36, 74, 31 | 6.6, 6.8, 6.6 | 2.6 |
| 32, C | 2.3 | 19.4, 19.5, 19.5 | 23.3, 23.3, 23.5 | 30, 41, 25 | 6.7, 6.7, 6.8 | 2.6 |
| 128, D | 1.4 | 15.7, 15.6, 15.8 | 19.0, 19.1, 19.4 | 23, 24, 24 | 5.4, 5.4, 5.4 | 1.6 |
| 128, D | 2.5 | 19.3, 19.1, 19.3 | 26.3, 27.0, 24.2 | 57, 56, 49 | 6.7, 6.7, 6.7 | 3.1 |
| 128, E | 2.3 | 19.2, 19.4, 19.3 | 23.4, 23.6, 23.1 | 29, 28, 29 | 6.7, 6.7, 6.7 | 3.2 |

The aims are a p50 of 22, a p99 of 35 and a missed share under 12%. Four runs, in bold, missed the p99. In each the network
stalled at some machines, for up to 65 ms on B and 400 ms on A. Of 32 machines, one that holds a collector or a
demand-aware switch serves a quarter or a sixteenth of the needs, so a stall of a few hundred milliseconds reaches p99.

A move waits for about three round trips, so the distance between machines matters more than their number.
At both sizes the cluster was ready 1.1 to 1.3 s after its processes started, and `status` answered in about 0.2 s.

#### More ToRs

On 128 machines. The aim at 16,384 ToRs is a p99 of 45, and 32,768 is the largest fabric allowed.

| ToRs | Buffer | Machines | Round trip | p50 | p99 | p99.9 | Missed share, % |
|---|---|---|---|---|---|---|---|
| 16,384 | 512 MiB | D | 1.4 | 17.7, 17.5, 17.4 | 23.4, 23.3, 30.3 | 28, 33, 58 | 6.1, 6.1, 6.1 |
| | | D | 2.5 | 21.0, 21.3, 21.2 | 26.9, 28.1, 27.8 | 33, 47, 47 | 7.3, 7.4, 7.4 |
| | | E | 2.2 | 21.7, 21.7, 21.7 | 28.2, 29.7, 28.4 | 35, 38, 41 | 7.5, 7.6, 7.5 |
| 32,768 | 1,024 MiB | E | 2.2 | 22.5, 22.6 | 33.3, 32.4 | 43, 41 | 7.9, 7.9 |

### Cost by role

Each cell gives the cores of the whole role, the cores of its busiest process, and the most packets a second that one
process took in or sent out. Tunnels and feeders are not included. The runs are the first of each kind on C and E.

| Role | 32 machines | 128 | 128, with 16,384 ToRs | 128, with 32,768 |
|---|---|---|---|---|
| Controller | 1.2, 0.67, 19,900 | 1.4, 0.91, 19,200 | 2.2, 1.36, 20,800 | 2.5, 1.46, 20,900 |
| Collector | 0.7, 0.18, 8,600 | 0.9, 0.18, 9,100 | 1.3, 0.28, 11,600 | 1.8, 0.37, 15,800 |
| Demand-aware switch | 2.1, 0.19, 13,400 | 2.8, 0.23, 16,400 | 4.9, 0.46, 22,300 | 5.6, 0.48, 22,400 |
| Rotor switch | 0.8, 0.03, 1,500 | 1.0, 0.05, 2,700 | 1.2, 0.06, 2,700 | 1.5, 0.10, 2,700 |
| Static switch | 0.2, 0.02, 1,100 | 0.3, 0.03, 2,100 | 0.3, 0.04, 2,100 | 0.3, 0.05, 2,100 |
| ToR host | 5.5, 0.25, 10,600 | 8.6, 0.23, 8,600 | 14.1, 0.34, 11,100 | 19.0, 0.48, 11,800 |

The budget is 25,000 packets a second. The most in any run on C or E, faults included, was 22,700.
[An earlier section](#over-the-packet-budget) has the runs of the two earlier commits that passed it.
Pacing bounds writes, not bytes. At 16,384 ToRs a collector sends 32 MB a second, so with an MTU of 1,500 it would need an
estimated 22,000 packets for that alone, and the leader, which takes about a fifth from each of the six, would pass the budget.

### Faults

On C and E, with round trips of 2.2 to 2.7 ms. No run had a broken promise, a dark-link packet or an impossible circuit,
and every accepted byte was accounted for. [An earlier section](#what-broke) has earlier runs.

| Machines | Fault | Effect |
|---|---|---|
| 32 | `cluster restart` of all 100 processes, under 50 s of load | Took 34 s. p50 19.6; 1.6% of needs were never met, and 0.4% of bytes were dropped |
| 128 | The leader's machine cut off for 4 s of 12 | No circuit lit for 75 ms. The longest wait was 130 ms, against an aim of 200, and 25 needs ended unmet, none older than 120 ms. p99 27.1 over the run. No drops |
| 128 | 1% of every machine's packets lost, three runs | p50 19.8, 19.8, 19.9; p99 28.3, 28.0, 28.2. No drops and no election |
| 128 | The two halves of the list parted for 3 s of 12 | Delivery fell to a third, and was 49% after 0.5 s. 18% of the run's needs were never met, and 14% of its bytes were dropped. Within 1 s of the heal, drops had ended and p99 was 25.4 |
| 128 | 6 of 53 ToR hosts cut off and destroyed, 4 s into 12 | Between the survivors, p50 19.6 and p99 23.3, with no need unmet. Every drop had the cause `tor_down`, and `status` named the six as stale |

The figures for loss depend on the short retransmission timeout of [recent kernels](../docs/internals/network.md).

### The next bottleneck

Every fabric size that Heliostat allows kept up on 128 machines. Two things grow with it:

| 128 machines, E | 4,096 ToRs | 16,384 | 32,768 |
|---|---|---|---|
| Circuits lit a second | 85,000 | 340,000 | 680,000 |
| Cores of the leader's planning thread | 0.59 | 0.81 | 0.86 |
| Cores of its thread for sockets and consensus | 0.21 | 0.34 | 0.43 |
| `report_and_plan`, p99 in ms | 6.2 | 6.8 | 9.9 to 12.1 |
| `confirm`, p50 in ms | 2.3 | 3.7 | 4.2 |

**The packets of a demand-aware switch bite first, by 16,384 ToRs.** Each of its 53 connections to hosts then writes nearly
as often as pacing allows, once in 2.5 ms, and confirmations wait their turn. That costs under 2 ms, and is bounded by the gap.

**The limit on throughput is the leader's planning thread, at an estimated 38,000 to 64,000 ToRs.** More machines do not help
it. Its cores include polling for up to 1 ms after each stage, so they overstate its work: the low estimate takes them all
as work, and the high one uses its [cost for each circuit](../docs/performance.md) on one machine. The remedy would be to
shard the planner by groups of spines.

### 1,000 machines

**These figures are from the older commit `5457c32`.** Since then planning has become about three times cheaper and moved to its own
thread, pacing has stopped holding reports and commands twice, and idle circuits are swept. That run had 860 ToR hosts, 23
collectors and 48 gateways, where `cluster init` now chooses 865, 21 and 45. It is the only run in this section with gateways,
which add three network hops to each move.

A ToR host had 1 core, a replica or the host that also recorded 8, and each other process 4. No delay was added, and
clocks were set when the processes started and drifted from then on. Every promise held in each run.

| Seed | p50 | p99 | p99.9 | Missed share | Rows under 30 ms old | Round trip | Clock error |
|---|---|---|---|---|---|---|---|
| 1 | 24.3 | 37.1 | 89 | 8.5% | 99.998% | 1.1 | 6.5 |
| 2 | 24.3 | **48.3** | 82 | 8.7% | 99.998% | 1.0 | 5.6 |
| 3 | 23.1 | 37.1 | 50 | 8.1% | 99.999% | 1.2 | 8.8 |

| Aim or variant | Outcome |
|---|---|
| p99 45 | Met in two runs of three |
| Ready within 60 s | 17 s after the agreed start on fresh machines, then 2.9 and 3.1 s |
| `status` within 2 s | 0.2 to 0.3 s under load |
| 86 of 860 ToR hosts destroyed | Between the survivors, p50 22.3 and p99 32.1 in the last 2 s. `status` showed the 86 as stale |
| `frame_period_us = 20000`, a coarser data plane | p50 22.3 and p99 32.3, in one run |

| Seed 1 | Controller | Collector | Demand-aware | Rotor | Static | Gateway | ToR host |
|---|---|---|---|---|---|---|---|
| Cores | 1.5 | 5.7 | 7.1 | 8.2 | 2.0 | 15.5 | 55.6 |
| Of the busiest | 0.61 | 0.29 | 0.54 | 0.34 | 0.15 | 0.36 | 0.11 |
| Packets a second | 16,400 | 11,100 | 17,900 | 5,500 | 5,300 | 14,100 | 1,900 |

Nothing was full. Each switch handles messages from every host, and gateways do not merge them. By a straight line
through 123 and 860 hosts on the code of that time, which is an estimate, demand-aware and rotor switches each fill a core
at a little over 3,000 hosts.
