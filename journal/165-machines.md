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

Both runs below used one new set of such machines, and traces of 4 s. **They were noisy.** The median machine lost 6 to 21% of its time to the hypervisor, the one at 90% lost 33 to 56%, and the worst 56 to 79%.
A *calm* host lost under 5%. Few did with emulation, so a figure between calm hosts rests on as few as 150 needs, and on 400 to 2,600 for `squeeze`. A need counts as met when its circuit first lights.

## The second run: variants

The variants of the route and the budget were built from `26dffb63`, and those of the reports from `715da3cf`. All are `drift` with `--control-only`, unless named. Traces 1 to 3 have the seeds from 599445460.
Times are in ms. *Leader* is the time lost by the replica that computed most, and † marks a change of term. No promise was reported broken.

| Variant | Trace | p50 / p99 | Calm p99 | Never met | Leader | Meter, p50 | Report, p50 | Release, p99 | Confirm, p50 / p99 | A collector's peak, thousand packets a second |
|---|---|---|---|---|---|---|---|---|---|---|
| Two gateways | 1 | 35 / 98 | 77 | 0.172% | 5% | 0.7 | 4.5 | 23 | 5.8 / 32 | 23 |
|  | 2 | 30 / 73 | 62 | 0.060% | 3% | 0.8 | 4.8 | 17 | 5.6 / 21 | 26 |
|  | 3 | 36 / 82 | 65 | 0.093% | 23% | 0.9 | 8.1 | 16 | 5.5 / 26 | 24 |
|  | 3 | 39 / 112 | 77 | 0.243% | 28% | 0.7 | 8.8 | 16 | 5.3 / 31 | 23 |
| Straight | 1 | 30 / 181 | 79 | 0.617% | 2% | 0.7 | 3.9 | 42 | 2.7 / 48 | 24 |
|  | 2 | 26 / 95 | 69 | 0.104% | 4% † | 0.7 | 4.4 | 23 | 2.3 / 38 | 23 |
|  | 3 | 30 / 187 | 75 | 0.622% | 17% | 0.8 | 6.1 | 51 | 2.7 / 63 | 23 |
| One gateway | 1 | 32 / 79 | 65 | 0.051% | 4% | 0.7 | 4.5 | 19 | 5.0 / 28 | 25 |
|  | 2 | 24 / 70 | 47 | 0.044% | 1% | 0.6 | 4.2 | 13 | 4.6 / 29 | 25 |
|  | 3 | 29 / 90 | 56 | 0.174% | 11% | 0.7 | 5.2 | 16 | 4.9 / 31 | 24 |
| Budget 50,000 | 1 | 33 / 99 | 64 | 0.382% | 10% | 0.5 | 4.8 | 19 | 4.6 / 27 | 40 |
|  | 2 | 27 / 73 | 54 | 0.072% | 5% | 0.4 | 5.0 | 14 | 4.4 / 25 | 43 |
|  | 3 | 26 / 91 | 56 | 0.128% | 6% | 0.5 | 4.3 | 16 | 5.4 / 35 | 44 |
| Budget 15,000 | 1 | 32 / 75 | 60 | 0.030% | 7% | 1.2 | 6.0 | 15 | 6.7 / 24 | 16 |
|  | 2 | 34 / 90 | 63 | 0.109% | 1% | 1.4 | 6.2 | 20 | 6.7 / 28 | 17 |
|  | 3 | 44 / 96 | 76 | 0.117% | 24% | 1.4 | 9.2 | 18 | 7.0 / 28 | 15 |
| Reports 0.66 ms apart | 1 | 26 / 79 | 50 | 0.127% | 2% | 0.7 | 4.3 | 13 | 5.1 / 25 | 26 |
|  | 2 | 36 / 85 | 73 | 0.069% | 23% | 0.8 | 6.9 | 18 | 5.7 / 24 | 27 |
| Reports 2.6 ms apart | 1 | 25 / 65 | 48 | 0.030% | 1% | 1.3 | 3.3 | 12 | 5.1 / 23 | 17 |
|  | 2 | 36 / never | never | 1.338% | 17% † | 1.4 | 5.8 | 23 | 5.7 / 28 | 19 |
| Two gateways, `shift` | 1 | 36 / 92 | 60 | 0.083% | 12% | 0.3 | 6.1 | 25 | 6.5 / 30 | 3 |
|  | 2 | 38 / 83 | 62 | 0.029% | 9% | 0.3 | 6.0 | 25 | 6.6 / 31 | 3 |
| Straight, `shift` | 1 | 38 / 104 | 68 | 0.014% | 3% | 0.3 | 5.1 | 35 | 5.4 / 40 | 3 |
|  | 2 | 43 / 123 | 93 | 0.228% | 12% | 0.3 | 5.7 | 43 | 4.9 / 44 | 3 |
| Two gateways, emulated | 1 | 35 / 142 | 64 | 0.326% | 24% | 0.9 | 7.2 | 22 | 6.2 / 42 | 23 |
|  | 2 | 101 / never | never | 8.394% | 40% † | 1.2 | 17.8 | 33 | 6.6 / 39 | 23 |
| Straight, emulated | 1 | 35 / 175 | 83 | 0.518% | 27% | 1.2 | 6.2 | 40 | 3.0 / 50 | 23 |
|  | 2 | 35 / 135 | 61 | 0.393% | 12% | 1.4 | 6.1 | 35 | 3.4 / 47 | 23 |

**The noise is larger than most differences.** The same build on the same trace gave a p99 of 82, and of 112 a few minutes later. Which replica leads is chance, and it moves every hop that touches the leader.
So a variant is judged here by the hop that it changes.

| Change, by itself | Gains | Loses | Verdict |
|---|---|---|---|
| [Straight to the switch](paths/straight-to-the-switch.patch) | Confirmation takes 2.6 ms for 5.5 at the median, and p50 on `drift` falls by 5 to 9 ms. Gateways carry an eighth of the packets | Release and confirmation take about twice as long at p99. Switches get 13,000 packets a second for 8,500. p99 was higher on all five traces, by 13 to 105 ms | Keep the gateways. With emulation, the runs do not decide |
| No second copy by another gateway | Confirmation is 0.6 ms sooner at the median. Its p50 was lower on every trace, but so were `report` and `prepare`, which it does not touch | Confirmation's p99 was 28 to 31 ms, against 21 to 32 | **The copy showed no gain here.** It stays for [what it does when gateways stall](../docs/internals/measurements.md#processes-that-stall) |
| A budget of 50,000 for 25,000 | At the median, 0.3 ms of metering and 0.8 of confirmation | Collectors get 40,000 to 44,000 packets a second, and hosts are idle for 34% of their time, not 41% | No gain at p99, so keep 25,000 |
| A budget of 15,000 | A third fewer packets at collectors and gateways | At the median, 0.6 ms of metering and 1.2 of confirmation | No gain at p99 either |
| Reports 2.6 ms apart for 0.66 | A third fewer packets at collectors, and 1.0 ms of `report` | 0.6 ms of metering | About even. Its bad run had a change of leader |

**A wrong guess.** After the first run, pacing and full collectors looked like the next things to fix. But more than tripling the budget takes only 2 ms from confirmation and 1 from metering,
and fewer packets made no p99 better by more than the noise.

**At the median, the leader's machine mattered as much as any variant.** With two gateways on `drift`, `report` took 4.5 to 4.8 ms under a leader that lost 3 to 5%, and 8.1 to 8.8 under one that lost 23 to 28%.
Both runs whose p99 was never had a leader that stalled: [bug 4681](bugs/4681-a-stalling-replica-takes-the-lead.md). One emulated run with two gateways dropped 146 GB with no fault, while hosts stalled for up to 177 ms.

## The third run: against 0.8.0 and the bare loop

This was `d85f06d4`, with emulation, on the seeds from 102325694. Every cluster was ready within 3 s, and no promise was reported broken. **The limit was 16 to 23 ms**, counted as above from hops of 1.1 to 2.9 ms, or 18 to 29 for a need that evicts.

| Each run | Program | p50, ms | p90 | p99 | Calm p99 | Never met, % | The same, calm | Dropped |
|---|---|---|---|---|---|---|---|---|
| `drift` | `d85f06d4` | 28, 35, 37 | 47, 100, 57 | 106, never, 134 ‡ | 72, never, 76 | 0.14, 1.3, 0.50 | 0.063, 1.1, 0.026 | 0, 209 GB, 279 GB |
| | 0.8.0 | 52, 62, 56 | 122, 187, 166 | never | never | 3.3, 5.5, 4.8 | 2.7, 3.8, 3.5 | 17 GB, 4.4 TB, 5.5 TB |
| | Bare loop | 39, 31, 37 | 69, 57, 92 | 142, 101, never | 150, 89, never | 0.38, 0.08, 1.6 | 0.46, 0.06, 1.7 | |
| `squeeze` | `d85f06d4` | 48, 42, 54 | 77, 66, 82 | 236, 115, never | 86, 105, 106 | 0.84, 0.23, 1.5 | 0, 0.078, 0.34 | 9.8 TB, 717 GB, 1.7 TB |
| | 0.8.0 | never ‡, 220 ‡, 76 | never, never, 253 | never | never | 64, 39, 8.8 | 69, 28, 8.2 | 558 TB, 375 TB, 22 TB |
| | Bare loop | 35, 34, 40 | 71, 62, 84 | 127, 146, 207 | 116, 141, 231 | 0.35, 0.42, 0.90 | 0.20, 0.30, 0.95 | |
| `shift` | `d85f06d4` | 38, 41, 38 | 59, 60, 57 | 98, 94, 111 | 69, 71, 64 | 0.19, 0.05, 0.20 | 0.005, 0, 0 | 334 GB, 19 GB, 0 |
| | 0.8.0 | 67, 50, 52 | 249, 144, 121 | never | never | 9.2, 3.7, 2.4 | 7.1, 3.9, 1.8 | 7 GB, 0, 0 |
| | Bare loop | 39, 41, 30 | 66, 67, 53 | never, 86, 112 | 129, 84, 105 | 1.3, 0.001, 0 | 0.91, 0, 0 | |
| `drift`, `--control-only` | `d85f06d4` | 28, 28 | 44, 44 | 128, 112 ‡ | 53, 53 | 0.38, 0.48 | 0.008, 0.008 | |
| The same, 16,384 ToRs | `d85f06d4` | 104 ‡, 114 ‡ | 143, 158 | never | never | 6.4, 6.5 | 3.2, 4.8 | |

‡ The record is incomplete, so the product gave no score. A host or its feed stopped for over 500 ms, or at 16,384 ToRs a host was not fed. In 0.8.0's first `squeeze` every process stopped answering the recorder, so its figures may be too high.
The product's own score is a little stricter where it has one, and much so for the first `squeeze`, at a p99 of 318 ms.

The new design beat 0.8.0's p50 and unmet needs on all nine traces, and is about level with the bare loop. That comparison flatters it: the bare loop's leader cannot move, and its machine lost 4 to 35% of its time.
On `shift`, 0.8.0 dropped less. This run and the first differ in both build and machines, so they do not show whether the code became faster or slower between them.

### Where the time goes

These are the first `drift`, the second `squeeze` and the first `shift`: the best run of the first two shapes, and the middle one of the third. Their limits were 15.5, 18.8 and 18.0 ms.

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| p50 / p99, ms | 28 / 106 | 42 / 115 | 38 / 98 |
| **Hops, p50 / p99, and the part of the need at p99** | | | |
| Meter | 1.0 / 29; 30 | 1.3 / 26; 11 | 0.3 / 17; 1 |
| Report | 3.9 / 20; 9 | 5.8 / 20; 13 | 6.2 / 19; 12 |
| Queue, with planning again | 0.4 / 20; 12 | 0.6 / 35; 22 | 0.4 / 8; 1 |
| Plan | 0.3 / 1; 0 | 0.7 / 4; 1 | 0.5 / 2; 0 |
| Prepare | 2.1 / 8; 2 | 2.4 / 9; 0 | 1.9 / 8; 2 |
| Commit, if it evicts | 5.1 / 13; 2 | 4.5 / 11; 5 | 6.2 / 13; 4 |
| Command, if it evicts | 2.2 / 13; 1 | 2.2 / 14; 2 | 1.8 / 12; 1 |
| Release | 0 / 19; 10 | 4.9 / 38; 25 | 1.0 / 34; 15 |
| Dark | 10.1 / 16; 10 | 10.1 / 14; 10 | 10.1 / 14; 11 |
| Confirm | 6.8 / 39; 30 | 7.0 / 34; 28 | 8.6 / 34; 54 |
| **When half, 90% and the last had finished, ms** | | | |
| Planned: hosts, by their p50 | 6, 9, 25 | 10, 13, 23 | 8, 11, 17 |
| Planned: hosts, by their p99 | 27, 102, never | 44, 85, never | 15, 32, never |
| Lit: hosts, by their p50 | 27, 36, 59 | 42, 50, 72 | 37, 51, 65 |
| Lit: hosts, by their p99 | 60, 150, never | 91, 125, never | 69, 110, never |
| Lit: switches, by their p99 | 101, 107, 114 | 106, 120, 124 | 92, 98, 100 |
| **The median machine, in percent: computing, sending, other work, disk, lost, idle** | | | |
| Host | 22, 14, 22, 0, 15, 24 | 33, 14, 24, 0, 17, 10 | 22, 8, 10, 0, 10, 45 |
| Gateway | 6, 12, 27, 0, 18, 36 | 8, 14, 32, 0, 12, 29 | 3, 8, 18, 0, 16, 45 |
| Collector | 7, 10, 26, 0, 15, 34 | 7, 11, 28, 0, 22, 31 | 4, 8, 13, 0, 18, 56 |
| Demand-aware switch | 7, 9, 17, 0, 15, 49 | 9, 10, 17, 0, 13, 49 | 5, 6, 13, 0, 7, 69 |
| Replica | 6, 8, 10, 2, 26, 47 | 7, 8, 10, 1, 8, 52 | 3, 6, 10, 0, 14, 67 |
| A host's threads awaited its core | 76% | 94% | 36% |
| **p99 and never met, by the time that the need's own host lost** | | | |
| Under 5% | 63; 0.02% | 97; 0.11% | 69; 0.003% |
| 5 to 20% | 63; 0.01% | 91; 0.09% | 69; 0.009% |
| 20 to 40% | 85; 0.05% | 117; 0.18% | 88; 0.014% |
| More | 232; 0.79% | never; 3.0% | never; 1.1% |

Other work is the tunnels and the feeder. Idle machines wait for messages or the dark time.

**The last were last because their own machine was slow.** The five last hosts lost 49 to 64% of their time on `drift`, 23 to 51% on `squeeze` and 47 to 60% on `shift`. They were idle for 15% at most, and had 0.87 to 1.09 times the mean's needs.
A slow collector no longer shows on `shift`: between calm hosts, p99 was 68 to 69 ms whether it lost 5% or over 40%. A slow switch costs up to 13 ms there.

### Faults

Each came 1.5 s into `drift`. A cell is one run, between surviving hosts: p50 / p99 in ms, the p99 between calm hosts, and the share never met.

| Needs that began | Leader killed | Again | Eight machines frozen | Again |
|---|---|---|---|---|
| Before | 35 / 100; 71; 0.06% | 31 / 85; 62; 0.04% | 32 / 115; 75; 0.15% | 37 / 104; 62; 0.15% |
| In the first 300 ms | 35 / 112; 130; 0.07% | 34 / 109; 91; 0.06% | 31 / 97; 71; 0.07% | 36 / 98; 75; 0.08% |
| Up to 1.5 s | 34 / 95; 66; 0.06% | 30 / 91; 62; 0.04% | 35 / 131; 69; 0.25% | 39 / 113; 85; 0.15% |
| Later | 33 / 104; 67; 0.21% | 29 / 106; 50; 0.28% | 33 / 153; 85; 0.56% | 40 / 102; 67; 0.26% |

The leader's death cost one term, and 0.3 and 0.4 GB were dropped in those runs. The frozen machines included four hosts and three switches, and the records lack their parts.

### 16,384 ToRs

With `buffer_mib = 512`, for which `cluster init` set `stale_after_ms` to 371. **A need waited 77 and 81 ms at the median before any circuit was tried**, against under 7 in the first `drift` at 4,096 ToRs. The rest took about 30 ms, against 21.
The wait was alike everywhere: in the first run, half of the hosts had a p50 of 75 ms for it, and 90% had 80. The leader lost 4% and 0% of its time, and used 2.2 of its 6 cores. No role's median machine was idle for under a quarter of its time.
So it is a standing queue between the hosts and the planner, and not noise. One machine does this size with a p50 of 12 ms.

It was not traced, since an incomplete record has no table of hops. The leader made 1,400 to 1,700 stages, against 4,400 at 4,096 ToRs, and the collectors sent 85 MB a second, against 27. It was [traced later](stalls-and-the-planner.md), to the planner's thread.
Three hosts in one run, and one in the other, were never fed: 6 s were too few for a slow machine to load the trace. They account for about 2.6 and 0.9 points of the unmet needs.

## The targets

| Target | Result |
|---|---|
| No promise is broken | **Met**, in all that was recorded |
| With no fault, nothing is dropped | **Missed** in seven runs of nine. At worst it was 9.8 TB |
| Between calm hosts, under 0.01% of needs go unmet | **Met on `shift`**, and on `drift` with `--control-only`. **Missed** on `drift`, and in two runs of `squeeze` |
| Between calm hosts, p99 is within 32 ms on `drift`, and 40 on the others | **Missed**: 72, 76 and never; 86 to 106; 64 to 71. With `--control-only`, `drift` had 53 |
| Those figures return within 300 ms of the leader's death | **Missed**, since they were not reached before it. The run's own earlier p99 between calm hosts did return by then, both times |
| They return within 1.5 s of the loss of a twentieth of the machines | **Missed**, likewise. p50 stayed within 4 ms. p99 was as before in one run, and 153 for 115 in the other |
| With `--control-only`, a host for each of 4,096 ToRs does as well | **Not run** |
| At 16,384 ToRs, p99 is at most 1.25 times that at 4,096 | **Missed**: never, against 112 to 128. p50 was about four times as high |
| The largest cluster to be had, up to 1,000 machines | **Not run.** 165 is the most for this design |

## What stands in the way

Nothing here has yet been tried against these, but for the variants above.

1. **Hosts that stop.** A need has no second route round its own two ends, and they were off their cores for up to 562 ms. Hosts that lost over 40% of their time set p99. `drift` and `shift` dropped bytes only as `tor_down` and `no_route`, which fits hosts that stop.
   On `squeeze`, 83 to 99% of the drops were full buffers, and the median host was idle for only 6 to 10% of its time.
2. **Every hop has a long tail.** Even with `--control-only`, the p99 of `report` was 17 ms and that of `confirm` 40, where the wire takes 2 for each. The bare loop's p99 between calm hosts was never under 83 ms on these machines.
   So they cannot show whether the design can reach 32. The first run's quieter ones gave 45 to 49, which is still a miss.
3. **A leader that stalls.** It is behind the one run of `drift` whose p99 was never: [bug 4681](bugs/4681-a-stalling-replica-takes-the-lead.md). One that only loses a quarter of its time keeps the lead, and doubles `report` and `prepare`.
4. **The queue at 16,384 ToRs.** This is the one miss that noise does not explain.

The questions that this left are in [500-machines.md](500-machines.md).
