# The finished design on 500 machines

## The questions

[On 165 machines](165-machines.md), seven runs of nine dropped traffic with no fault, a stalling replica kept the lead, and needs stood in a queue for 80 ms at 16,384 ToRs.
Each has had a fix since, tried only on one machine, where hops are free and nobody loses time to a hypervisor.

1. On 165 machines, about the fewest with gateways: do those fixes hold? Does a host for each of 4,096 ToRs start at all, and can it be recorded? That layout has never run whole.
2. On the most machines to be had, up to 1,000: how does the design compare with 0.8.0 and the bare loop, and how soon does it recover from faults?
   It has never run on over 165, and its paces lengthen with the number of hosts, so a smaller cluster cannot answer.

The first run is short, and comes first so that the second is not spent on a layout that does not work.

The first run left one more question, for 165 machines again: did the emulation of `squeeze` collapse for want of a core under the link model, or because small hosts never cut their frames coarsely?
The first turns on 500 left two for the same machines: how much of the wait is pacing and full gateways, and is a host for each ToR slow only because twelve share a core?

1,000 machines were refused, and 500 were the most on offer. All runs are by `bench/machines`, with traces of 4 s, at 4,096 ToRs unless named. Times are in ms, and a need counts as met when its circuit first lights.
A *calm* host lost under 5% of its time to the hypervisor. Traffic passes tunnels that use the machines' own cores, at an MTU of 60,000, and processors differ up to twofold.

## On 165 machines

This was `24750c4a`, one run each. The median machine lost 2 to 5% of its time, and 14% in the run at 16,384 ToRs.

| | p50 / p99 | Calm p99 | Never met | |
|---|---|---|---|---|
| `drift` | 29 / 65 | 47 | 0.003% | Nothing dropped |
| `squeeze` | 42 / 250 | 77 | 0.88% | **239 TB dropped, and promise 3 reported broken** |
| `drift`, `--control-only` | 26 / 49 | 48 | 0.000% | |
| `squeeze`, `--control-only` | 33 / 64 | 63 | 0.000% | |
| `drift`, `--control-only`, 16,384 ToRs | 31 / 85 | 80 | 0.024% | p50 was 104 and 114 before the fixes, so that queue is gone |
| A host for each ToR | | | | Not ready in 17 s. Its 157 other processes left the hosts no machines, so each shared its machine, mostly of one core, with 26 hosts |

### The collapse of `squeeze`

Delivery fell behind from 1.8 s on, until a host had 16 MiB unsent for a gateway. Hosts then took links for broken, and 36,549 pairs had no path for a while. The control plane alone had no such trouble.
Hosts were idle for 6% of their time, and the link model's machine for 11%. I suspected both, and played each remedy by itself on a new set of machines. One more run, with both remedies, missed its start.

| Small hosts cut frames coarsely when behind | The link model's cores | p50 / p99 | Calm p99 | Never met, % | Dropped, TB | The busiest gateway's MB a second |
|---|---|---|---|---|---|---|
| No | 1 | 43 / 140, 41 / 232 | 80, 90 | 0.61, 0.73 | 4.1, 0.62 | About 150, 130 |
| No | 3 | 35 / 271, 38 / 275 | 67, 90 | 0.77, 0.79 | **21, with promise 3 reported broken**; 0.12 | About 140, 135 |
| Yes | 1 | 40 / 303, 34 / 132 | 81, 58 | 0.91, 0.48 | 0.65, 0.65 | About 115, 85 |
| Yes | 3 | 35 / 255 | 65 | 0.76 | 0.44 | About 105 |

Coarse frames take about a quarter off the gateways' bytes, and no run with them lost a link. That is [bug 5001](bugs/5001-small-hosts-never-cut-their-frames-coarsely.md).
**Three runs do not prove that the collapse is gone,** since it came in only two of five without the fix. Nothing yet slows a host whose frames queue in the network while it keeps up itself.

**A wrong guess.** More cores under the link model did not cure it. Its process then computed for 1.1 cores, and the model has one thread. Every emulated run of `squeeze` by this design, at either size, warned that it left over a twentieth of the bytes unanswered.
Either way, 55 ToRs are too many for one such core. The median host was idle for 11 to 16% of its time, and the unmet needs were mostly those of three or four hosts.

## On 500 machines

This was `d8670896`, on the seeds from 119063129. One machine of 8 cores recorded, five of 6 held the replicas, 64 had 3 cores, 93 had 2 and 337 had one.
That gave 386 hosts, 30 gateways and 14 collectors, or 431, 32 and 15 with `--control-only`. The median machine lost 1 to 5% of its time, the one at 90% lost 12 to 24%, and the worst over half. With a host for each ToR, the median one lost a quarter.

**The limit was 16 to 23 ms**: 10 dark, 0.5 for two reads of counters, 0.4 to 0.7 to plan, and four hops. A need that evicts adds two hops and a sync.
A hop is counted as half of the recorder's shortest round trip to the median process, which was 1.4 to 3.0 ms. That overstates the wire, whose least round trip was 2 ms. With hops of 1 ms, the limit is 15.

| Each run | Program | p50 | p90 | p99 | Calm p99 | Never met, % | The same, calm | Dropped, GB |
|---|---|---|---|---|---|---|---|---|
| `drift` | `d8670896` | 28, 24, 26 | 35, 30, 33 | 45, 41, 45 | 44, 39, 42 | 0.001, 0, 0.001 | 0.001, 0, 0.000 | 0 |
| | 0.8.0 | 25, 22, 24 | 47, 29, 40 | 221, 47, 83 | 213, 45, 83 | 0.64, 0.003, 0.17 | 0.61, 0.003, 0.16 | 0 |
| | Bare loop | 21, 19, † | 33, 24 | 48, 32 | 48, 31 | 0.000, 0.004 | 0.000, 0.002 | |
| `squeeze` | `d8670896` | 37, 32, 34 | 52, 46, 48 | 65, 60, 63 | 63, 58, 60 | 0.002, 0.004, 0.013 | 0.002, 0.002, 0.010 | 0 |
| | 0.8.0 | 35, 31, 34 | 77, 53, 57 | 193, 108, 121 | 202, 106, 118 | 0.81, 0.18, 0.30 | 0.84, 0.18, 0.28 | 139, 3.0, 2.3 |
| | Bare loop | 31, 27, † | 63, 55 | 112, 101 | 111, 100 | 0.23, 0.10 | 0.22, 0.095 | |
| `shift` | `d8670896` | 38, 36, 34 | 55, 52, 48 | 67, 63, 57 | 66, 61, 55 | 0 | 0 | 0 |
| | 0.8.0 | 34, 29, 30 | 61, 44, 48 | 140, 65, 114 | 152, 64, 114 | 0.16, 0, 0.16 | 0.20, 0, 0.17 | 0, 0, 1.5 |
| | Bare loop | 40, 41, 41 | 80, 78, 76 | 98, 99, 95 | 97, 97, 94 | 0.000, 0.005, 0.000 | 0.000, 0.003, 0.000 | |
| `drift`, `--control-only` | `d8670896` | 25, 24, 23 | 31, 30, 28 | 42, 41, 38 | 39, 39, 37 | 0.001, 0.005, 0.001 | 0.001, 0.007, 0.000 | |
| The same, 16,384 ToRs | `d8670896` | 35, 32, 34 | 47, 43, 79 | 65, 60, 182 | 63, 58, 180 | 0.007, 0.010, 0.60 | 0.003, 0.001, 0.58 | |
| The same, a host for each of 4,096 | `d8670896` | 55 ‡, 57 | 91, 97 | 186, never | None was calm | 0.79, 1.3 | | |

† The bare loop's third `drift` did not start, and its third `squeeze` left 86% of the needs unmet. Just before them, one switch's machine was reported to have lost many of its links. That is the likely cause, and neither run counts.
In those minutes the second run with a host for each ToR was not ready in 25 s, and the third `drift` not in 12. Both were recorded, and count.
‡ The record is incomplete, since a host stood still for 796 ms. It was ready in 21 s. A third run gave way to the variants below.

No promise was reported broken. The other clusters of `d8670896` were ready in 2 to 7 s, and none changed its leader without a fault. Results were being fetched from every machine during the bare loop's second `drift`.

**The new design has the lower p99 on all nine traces, and 0.8.0 the lower p50,** by up to 7 ms. On a calm turn 0.8.0 comes close, and otherwise its p99 is about twice as high or more.
The product's own score is a little stricter. By it, 0 to 7 needs of `drift` were never met, and 48, 56 and 194 of `squeeze`, which is up to 0.033%.

### Where the time goes

These are the third `drift`, the second `squeeze` and the second `shift`. By p99, that is the best `squeeze`, and the middle run of the others.

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| The limit; for a need that evicts | 16.3; 19.4 | 18.1; 22.2 | 18.6; 23.0 |
| p50 / p99 | 26 / 45 | 32 / 60 | 36 / 63 |
| **Hops, p50 / p99, and the part of the need at p99** | | | |
| Meter | 0.4 / 6; 2 | 0.7 / 7; 3 | 0.3 / 3; 1 |
| Report | 4.4 / 11; 6 | 5.3 / 14; 8 | 5.8 / 11; 8 |
| Queue, with planning again | 0.6 / 2; 1 | 0.4 / 7; 4 | 0.2 / 3; 0 |
| Plan | 0.4 / 1; 0 | 0.5 / 3; 1 | 0.6 / 2; 1 |
| Prepare | 2.2 / 6; 1 | 2.1 / 6; 0 | 2.1 / 6; 0 |
| Commit, if it evicts | 3.3 / 6; 3 | 3.6 / 8; 4 | 5.4 / 10; 5 |
| Command, if it evicts | 2.3 / 11; 3 | 2.0 / 8; 3 | 2.4 / 9; 5 |
| Release | 0 / 10; 7 | 0.7 / 19; 15 | 0.2 / 26; 25 |
| Dark | 10.1 / 12; 11 | 10.1 / 12; 11 | 10.1 / 14; 11 |
| Confirm | 6.1 / 14; 10 | 6.6 / 15; 11 | 9.7 / 21; 7 |
| **When half, 90% and the last had finished** | | | |
| Planned: hosts, by their p50 | 6, 8, 10 | 8, 9, 11 | 8, 9, 13 |
| Planned: hosts, by their p99 | 13, 19, 96 | 19, 24, 80 | 12, 13, 34 |
| Lit: hosts, by their p50 | 26, 28, 36 | 32, 35, 46 | 36, 40, 51 |
| Lit: hosts, by their p99 | 42, 48, 125 | 57, 63, 154 | 61, 65, 127 |
| Lit: switches, by their p99 | 43, 49, 53 | 58, 64, 71 | 60, 67, 67 |
| The median burst's needs: planned; lit | | 9, 14, 46; 39, 51, 93 | 7, 9, 16; 36, 51, 76 |
| **The median machine, in percent: computing, sending, other work, disk, lost, idle** | | | |
| Host | 12, 9, 12, 0, 2, 61 | 15, 10, 12, 0, 2, 59 | 10, 6, 5, 0, 2, 76 |
| Gateway | 7, 13, 34, 0, 6, 37 | 8, 14, 33, 0, 4, 38 | 6, 10, 23, 0, 4, 52 |
| Collector | 8, 13, 40, 0, 6, 33 | 8, 14, 41, 0, 6, 30 | 5, 9, 18, 0, 4, 61 |
| Demand-aware switch | 11, 12, 26, 0, 7, 42 | 13, 12, 28, 0, 4, 42 | 9, 8, 20, 0, 3, 55 |
| Replica | 8, 7, 9, 1, 5, 66 | 8, 7, 9, 1, 1, 71 | 3, 4, 9, 0, 6, 78 |
| **p99, by the time that the need's own host lost** | | | |
| Under 5%; 5 to 20%; 20 to 40%; more | 42; 44; 54; 76 | 58; 63; 62; 85 | 61; 63; 66; 127 |

Other work is the tunnels and the feeder. Idle machines wait for messages or the dark time. So they mostly waited, and in the middle the tunnels took more time than our processes did.

**The last hosts were mostly last because their own machine was slow.** Of the five last in each run, eleven of fifteen lost 38 to 69% of their time. The other four lost under 15%, and I did not find what held them up. They all had 0.75 to 1.22 times the mean's needs.
But that tail no longer sets p99, which is within 3 ms of that between calm hosts. **The last tenth of a burst are the needs that evict:** 93 to 94% of them do, against 31 to 52% of the rest.

### Faults

Each came 1.5 s into `drift`. Cells give the p99 between surviving hosts, and then between calm ones.

| Needs that began | The leader is killed | 25 machines freeze |
|---|---|---|
| Before | 52, 45, 47; 47, 43, 44 | 47, 43, 40; 44, 39, 37 |
| In the first 300 ms | 54, 50, 74; 51, 49, 74 | 51, 45, 41; 48, 41, 39 |
| Up to 1.5 s | 47, 46, 44; 43, 44, 43 | 54, 53, 49; 52, 50, 47 |
| Later | 44, 44, 43; 42, 41, 42 | 57, 55, 52; 53, 52, 50 |
| Never met, in the worst span | 0.006%; 0.000% | 0.020%; 0.005% |

The leader's death cost one term, and no bytes. The frozen machines held 19 hosts, a static and a rotor spine, a demand-aware switch, a collector, and a gateway of each half. Each of those runs dropped 110 TB, all as `tor_down` or `switch_down`.

**After the freeze, p99 stays 10 to 13 ms higher, and I did not find why.** In the two runs that I looked into, planning's p99 rose by under 2 ms, and the time from there to light by 13 to 15. That is in release and confirmation.
Nearly every host's median rose alike, by 1 to 3 ms. The lost collector's and gateway's hosts did no worse than the others, and the gateways' peaks of packets did not rise. One spine fewer makes more needs evict, but those that did not were slower too.
My next guess is that hosts keep asking and trying their gateways for the switch that none of them hears.

### Variants

These are `d4dced7d`, on the same machines and the same three traces of `drift`, in turn. The machines had become calmer, with 7 to 13% lost at 90%, so the first row does not show that this build is faster. Nothing was dropped.

| Change, by itself | p50 | p99 | Calm p99 | Report, p50 | Prepare, p50 | Confirm, p50 | Peak packets of a collector, gateway and switch, thousands a second |
|---|---|---|---|---|---|---|---|
| None | 23.8, 23.5, 23.4 | 37.5, 36.0, 35.9 | 35.6, 34.8, 34.6 | 4.1 to 4.4 | 1.9 to 2.1 | 4.5 to 4.9 | 23, 25, 10 |
| A budget of 50,000 | 23.3, 23.4, 22.1 | 38.2, 37.6, 37.0 | 36.3, 35.4, 34.9 | 3.6 to 4.4 | 1.6 to 2.1 | 4.3 to 4.5 | 38, 29, 13 |
| 60 gateways and 28 collectors | 24.9, 25.0, 24.2 | 44.1, 38.1, 37.8 | 41.3, 36.8, 36.0 | 4.4 to 5.0 | 3.3 to 3.6 | 2.9 to 3.3 | 17, 19, 19 |
| A host for each of 2,048 ToRs, five or six a machine, `--control-only`, one run | 23.6 | 44.1 | 37.3 | 4.7 | 3.3 | 2.4 | 15, 10, 17 |

**A wrong guess.** Gateways and collectors were at their budget, so I expected pacing to be the next bottleneck. Doubling the budget gains under 1.5 ms at the median, and loses as much at p99.
More gateways take 1.6 ms off confirmation, but double the switches' packets, and a prepare then takes 1.5 ms longer. The defaults stay.

## The targets

| Target | Result |
|---|---|
| With no fault, nothing is dropped, and no promise is broken | **Met** on 500 machines, in all 18 emulated runs. **Missed** on 165, where `squeeze` drops 0.4 to 0.7 TB even with the fix |
| Between calm hosts, under 0.01% of needs go unmet | **Met** in eight runs of nine. One `squeeze` had 0.010% |
| Between calm hosts, p99 is within 32 ms on `drift` | **Missed**: 39 to 44, and 35 to 36 in the later, calmer turns |
| It is within 40 ms on `squeeze` and `shift` | **Missed**: 58 to 63, and 55 to 66 |
| Those figures return within 300 ms of the leader's death | The run's own did, to within 1 ms, all three times. They were never as low as the target |
| They return within 1.5 s of the loss of a twentieth of the machines | **Met** for unmet needs. **Missed** for p99, which stayed 10 to 13 ms higher |
| A host for each of 4,096 ToRs does as well | **Missed**, at twelve to a core. Half as many, at five or six a machine, had a calm p99 of 37 |
| At 16,384 ToRs, p99 is at most 1.25 times that at 4,096 | **Missed**: 1.56, 1.46 and 4.8 times |
| The largest cluster, up to 1,000, in turn with 0.8.0 and the bare loop, three times each | Done on 500. Two of the bare loop's nine runs failed |

The targets for one machine were not measured again here. They are in [the measurements](../docs/internals/measurements.md#processes-that-stall), [heartbeats.md](heartbeats.md), [two-collectors.md](two-collectors.md) and [many-boxes.md](many-boxes.md).
[The layout for 1,000 machines](a-thousand-processes.md) is still not ready as processes on 32 cores, and nothing more was tried for it.

## What stands in the way

1. **`drift`: each of five hops costs about 2.2 ms, where the wire takes 1.** A report's two take 4.3 at the median, a prepare's one 2.0, and a confirmation's two 4.6. That puts p50 at 23, and the hops' tails add 12.
   Neither halving the pace's gaps nor doubling the middle changed the sum. The bare loop has the same hops and no other work, and its calm p99 was 31 and 48. Taking the gateway out [lowers p50 and raises p99](165-machines.md#the-second-run-variants).
2. **Bursts: an eviction waits for two more round trips.** The commit, and a release that goes to the host and back by a gateway, are 19 of the 60 ms at p99 on `squeeze`, and 30 of 63 on `shift`. The bare loop took 95 to 112 ms on those traces.
3. **A host for each ToR: the machines are full.** With twelve hosts, a core was idle for 1 to 2% of its time. Our processes and the kernel took 39%, the tunnel and the feeder 33%, and the hypervisor 25%. With five or six, 54% was idle. By that, 4,096 hosts want about 900 such machines.
4. **16,384 ToRs: four times the needs on the same machines, and one planning thread.** In the two good runs every hop was a little longer, and the median need by 8 to 10 ms. In the third, the need at p99 spent 146 ms in the planner's queue, under a leader that lost only 2% of its time.
   So that thread has no room to catch up. [large-fabrics.md](large-fabrics.md#what-stands-in-the-way-at-16384-tors) has its costs.

## What the tool needed

A turn's needs were saved only after the last turn, and one pack held one size of fabric. So on 165 machines the recorder was still busy when the next pack began, and a turn went unrecorded. One pack now holds every layout, and each turn is saved while the next starts.
Reading 40 turns of this size takes `report` about four minutes, which is dear while a cluster waits. It should read them side by side.
