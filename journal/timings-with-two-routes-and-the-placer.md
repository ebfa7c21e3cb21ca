# Timings with two routes and the placer

[The placer](placer.md) and [the second route](two-gateways.md) were tuned on a crowded machine. These runs ask what they gain on a quiet one.
Each comparison had a fresh virtual machine with 32 AMD EPYC cores, which ran nothing else. Both commits were built by `scripts/build` and ran in turn, three times, with no warm-up.
Each pair of runs shared a seed, and a cell lists the three in order. No run was left out. "Withheld" is the time for which the machine's cores waited for the hypervisor, over one commit's whole turn.

Live runs are `heliostat run` on the default fabric of 4,096 ToRs, with emulated traffic. Traces last 3 s and come from a second generator, with seeds 499888000, 499888010 and 499888020 in both comparisons. `circuits.csv` is scored from outside.
The bare loop took a turn after each quiet run. Added delay is the mean p99 of the three quiet traces, less the 10 ms of darkness. Every need of these runs was met.

## The placer by itself

Before is `d2b3784f`, and after is `0aba9c38`. The only other change to the program between them is `46f96ab6`, which spaces a host's urgent reports.

| Trace | Program | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|---|
| `drift` | Before | 11.36, 11.32, 11.40 | 13.18, 13.12, 12.49 | 18.2, 17.9, 18.3 | 11.24, 11.23, 11.24 | 12.15, 12.05, 12.09 | 9.8, 9.6, 9.9 |
| | After | 11.29, 11.32, 11.40 | 12.36, 12.25, 13.45 | 17.4, 17.7, 18.3 | 11.14, 11.32, 11.28 | 12.26, 12.27, 12.08 | 9.8, 9.3, 9.7 |
| `squeeze` | Before | 12.07, 11.74, 12.13 | 19.20, 17.87, 19.77 | 21.6, 21.2, 21.8 | 11.57, 11.50, 11.54 | 14.50, 14.25, 14.86 | 11.7, 11.8, 11.6 |
| | After | 11.72, 11.82, 11.84 | 16.68, 17.19, 18.05 | 20.9, 21.6, 21.9 | 11.47, 11.49, 11.57 | 14.56, 14.27, 15.09 | 11.8, 11.7, 11.8 |
| `shift` | Before | 15.33, 15.20, 15.24 | 18.81, 18.24, 19.11 | 9.2, 9.6, 9.6 | 14.16, 14.61, 14.35 | 16.44, 17.16, 15.79 | 2.5, 2.7, 2.5 |
| | After | 14.37, 14.51, 14.79 | 18.12, 17.83, 18.95 | 8.7, 9.5, 9.5 | 14.24, 14.36, 14.22 | 15.72, 16.76, 15.76 | 2.6, 2.7, 2.6 |
| `squeeze`, beside six busy programs | Before | 13.61, 12.52, 12.15 | 30.57, 21.97, 21.84 | 19.0, 20.4, 19.8 | | | |
| | After | 12.11, 12.08, 12.34 | 19.91, 20.14, 21.22 | 20.3, 20.3, 20.5 | | | |

| Program | Added delay, ms | Over the bare loop's | Withheld, s |
|---|---|---|---|
| Before | 7.06, 6.41, 7.12 | 1.62, 1.43, 1.68 | 4.5, 2.9, 4.4 |
| After | 5.72, 5.76, 6.82 | 1.37, 1.30, 1.58 | 1.2, 1.1, 4.1 |

`squeeze` and `shift` were quicker in every pair, and the cores did not move. The medians may flatter the placer, since added delay follows the time withheld.
In the one pair where that was alike, `squeeze` gained 1.7 ms, `shift` 0.2, and `drift` lost 1.0.

## Against 0.8.0

0.8.0 is `f3cab7b4`, and now is `d85f06d4`. That is before three further changes to the planner: `e12ede19`, `4ebca340` and `7bae29d0`.

| Trace | Program | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.42, 11.34, 11.37 | 12.55, 12.20, 12.61 | 17.9, 17.2, 17.2 | 11.24, 11.30, 11.40 | 12.18, 12.11, 12.18 | 9.7, 9.6, 9.3 |
| | Now | 11.30, 11.36, 11.33 | 12.76, 12.54, 12.76 | 17.9, 18.0, 18.0 | 11.23, 11.25, 11.22 | 12.03, 12.21, 11.97 | 9.5, 9.8, 9.6 |
| `squeeze` | 0.8.0 | 11.84, 11.94, 11.85 | 20.90, 20.74, 20.75 | 20.8, 21.1, 20.8 | 11.49, 11.54, 11.31 | 14.56, 14.37, 14.03 | 11.4, 12.1, 12.4 |
| | Now | 11.81, 11.82, 11.79 | 16.66, 16.74, 16.90 | 21.1, 21.4, 21.3 | 11.49, 11.52, 11.48 | 14.61, 14.39, 14.35 | 11.7, 11.9, 11.8 |
| `shift` | 0.8.0 | 16.01, 16.58, 16.47 | 19.42, 21.16, 20.65 | 8.5, 9.7, 9.1 | 14.01, 14.65, 14.25 | 15.71, 16.50, 16.32 | 2.4, 2.8, 2.6 |
| | Now | 14.54, 14.63, 14.57 | 17.83, 17.61, 19.91 | 9.0, 9.6, 9.1 | 14.26, 14.24, 14.42 | 15.97, 16.97, 16.07 | 2.6, 2.7, 2.6 |
| `squeeze`, beside six busy programs | 0.8.0 | 12.04, 12.16, 12.26 | 22.64, 22.61, 23.77 | 19.6, 20.1, 20.1 | | | |
| | Now | 12.17, 12.79, 12.00 | 24.55, 23.99, 19.25 | 20.1, 20.4, 20.1 | | | |

| Program | Added delay, ms | Over the bare loop's | Withheld, s, with the runs below |
|---|---|---|---|
| 0.8.0 | 7.62, 8.03, 8.00 | 1.84, 1.86, 1.92 | 14.1, 4.4, 75.8 |
| Now | 5.75, 5.63, 6.52 | 1.37, 1.24, 1.58 | 3.7, 6.2, 53.9 |

The aims of 1.1 times the bare loop's added delay, and of 15 cores on `squeeze`, are both missed. [`3ae8997c`](first-timings-of-0.9.0.md) had 5.8 to 5.9 ms on another machine of this kind, so of the three traces only `squeeze` has gained since, by about 0.7 ms.
`drift` is slower than 0.8.0 in every pair, by 0.15 to 0.34 ms. Beside busy programs, `squeeze` is slower in two pairs of three, although `0aba9c38` had 20 to 21 ms on the same traces. Neither cause was looked for.

## Processes that keep stalling

The same two commits, straight after each turn above, with seeds 816090 to 816092. The method is that of [the first timings](first-timings-of-0.9.0.md#processes-that-keep-stalling): 198 ToRs on 66 hosts, and 5 s of `drift`.
A quarter of a role's processes, or the leader and one more replica, were stopped and woken in turn for 5 to 60 ms each time.

| Stalled | Program | p50, ms | p99, ms | Needs never met | MB dropped |
|---|---|---|---|---|---|
| Nothing | 0.8.0 | 13.70, 13.62, 15.65 | 17.67, 17.29, 25.31 | 0 | 0 |
| | Now | 13.26, 13.31, 13.62 | 15.82, 15.84, 17.45 | 0 | 0 |
| Gateways and collectors | 0.8.0 | 14.22, 14.14, 23.74 | 70.28, 68.71, 100.49 | 8, 4, 22 | 0 |
| | Now | 13.43, 13.49, 15.21 | 16.11, 16.52, 26.70 | 0 | 0 |
| Demand-aware switches | 0.8.0 | 14.66, 13.82, 15.12 | 44.91, 39.14, 45.24 | 3, 0, 0 | 0 |
| | Now | 13.63, 13.53, 17.02 | 27.56, 25.94, 37.59 | 0 | 0 |
| Replicas | 0.8.0 | 18.80, 17.87, 19.35 | 69.90, 68.86, 71.47 | 16, 0, 0 | 8, 0, 0 |
| | Now | 13.39, 13.23, 14.07 | 15.74, 16.20, 25.17 | 0 | 7, 0, 0 |
| All of those | 0.8.0 | 32.42, 27.83, 29.68 | 113.01, 119.04, 108.66 | 15, 35, 15 | 9, 3, 0 |
| | Now | 13.56, 13.37, 16.18 | 26.70, 27.07, 43.52 | 0, 0, 1 | 11, 2, 0 |

Drops are rounded to whole MB. In the third pair the hypervisor withheld about ten times as much, and that pair has the worst p99 of every row of today's program.

| Aim | Result |
|---|---|
| Calm: at most 17 ms | Met in two runs of three |
| Gateways and collectors: within 3 ms of calm | Met in two. The third is 9.3 over |
| Switches: within 8 ms of calm | **Missed** in all: 10 to 20 over |
| The leader: within 8 ms of calm | Met in all |
| All: 30 ms, and every need met | Met in two |
| All: nothing dropped | **Missed** in two. Both programs drop on the same seeds, and only when replicas stall. The cause was not looked for |

## After the planner's further changes

`ff3d0ca7` alone, on a third machine, with the first method and its seeds. Every need was met. The hypervisor withheld 41, 32 and 248 s in turns of seven minutes, which held the failed attempts below too.

| Trace | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|
| `drift` | 11.37, 11.29, 11.29 | 12.75, 12.19, 12.38 | 18.2, 17.1, 17.6 | 11.31, 11.18, 11.23 | 12.23, 11.98, 12.00 | 9.7, 9.8, 9.7 |
| `squeeze` | 11.78, 11.86, 11.68 | 17.48, 17.26, 16.64 | 21.0, 21.2, 20.9 | 11.49, 11.59, 11.50 | 14.19, 14.20, 14.16 | 11.7, 11.9, 11.7 |
| `shift` | 14.46, 14.57, 14.64 | 18.49, 18.15, 17.67 | 9.4, 9.9, 9.0 | 14.34, 14.65, 14.03 | 16.00, 17.25, 15.35 | 2.6, 2.8, 2.5 |
| `squeeze`, beside six busy programs | 11.98, 12.07, 12.03 | 19.24, 21.52, 18.32 | 20.1, 20.1, 19.9 | | | |

Added delay was 6.24, 5.87 and 5.56 ms, or 1.51, 1.31 and 1.45 times the bare loop's. These runs did not alternate with `d85f06d4`, so the differences may be the machine's.

### Control alone at 4,096 ToRs

The same, with `--control-only` and seeds 816340 to 816342. Every need was met.

| Trace | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|
| `drift` | 11.24, 11.26, 11.26 | 11.93, 11.99, 12.01 | 10.0, 10.2, 10.3 | 11.27, 11.22, 11.37 | 12.22, 12.07, 13.28 | 9.4, 9.8, 9.8 |
| `squeeze` | 11.53, 11.57, 11.55 | 15.54, 15.86, 16.24 | 11.6, 11.7, 11.7 | 11.51, 11.48, 11.49 | 14.44, 14.18, 14.48 | 11.7, 11.9, 11.8 |
| `shift` | 13.95, 14.00, 13.94 | 16.50, 16.44, 17.47 | 3.7, 3.9, 3.6 | 13.97, 14.36, 14.13 | 16.04, 16.55, 15.51 | 2.6, 2.7, 2.5 |

### Control alone at 16,384 ToRs

The first attempt gave no figures. In all three turns the outside scorer failed on the bare loop's circuits for `shift`, and my script then lost the other results. So there is no bare loop to compare with.
The second, on a fourth machine, played 2 s of `trace generate`, with `buffer_mib = 512` and seeds 816591 to 816593. The figures are the run's own. The hypervisor withheld 2.2, 1.9 and 3.3 s, and no circuit was impossible.

| Trace | p50, ms | p99, ms | p99.9 | Longest | Needs | Never met | Cores |
|---|---|---|---|---|---|---|---|
| `drift` | 12.17, 12.13, 13.85 | 15.95, 15.87, 27.97 | 28.22, 27.41, 30.10 | 36.05, 40.20, 46.63 | 613,071; 613,252; 613,693 | 0 | 20.4, 20.5, 20.3 |
| `squeeze` | 72.29, 81.59, 72.81 | Never | Never | Never | 1,152,567; 1,152,799; 1,079,406 | 78,447; 132,154; 19,583 | 22.3, 21.7, 22.5 |
| `shift` | 26.70, 26.13, 26.73 | 44.03, 37.55, 36.91 | 46.01, 39.87, 42.45 | 57.65, 41.90, 55.01 | 687,931; 491,366; 491,389 | 0 | 10.3, 9.3, 9.7 |

`drift` misses the aim of 14 ms, and is about where [it was](control-only.md#at-full-size). Its median is 1.33 times that at 4,096 ToRs, though from another generator, and the aim is 1.25.
**`squeeze` does not keep up:** 2 to 11% of its needs were never met. The cause was not looked for, and no earlier commit was timed on it.

### The layout for 1,000 machines

On the third machine, `cluster init` was given 1,000 loopback addresses on a network of their own. It laid out 865 hosts, 45 gateways, 21 collectors, 64 switches and 5 replicas, with emulation. Starting them took 8.4, 4.8 and 6.5 s.
**It was not seen ready in any of three tries.** `cluster wait --timeout-s 45` had not returned when a limit of 130 s ended the try. That limit included `cluster init`, which I did not time, and I kept no logs.
So this does not show whether `init` was slow, the machine was overwhelmed, or `wait` outlasted its timeout. Time each step next.
