# The last timings of 0.9.0

Each comparison had a fresh virtual machine with 32 AMD EPYC cores, which ran nothing else. Programs were built by `scripts/build`, and ran in turn, three times, with no warm-up.
Traces come from a second generator, and `circuits.csv` is scored from outside unless stated. A cell lists the runs in order, and no run was left out.

## The final code, against 0.8.0

0.8.0 is `f3cab7b4`, and the final code is `2bce06dc`. The method and the seeds are those of [the comparison of `b18b2bb6`](#the-live-loop-against-080). Every turn finished.

| Trace | Program | p50, ms | p99, ms | Never met | Cores | Bare p99 |
|---|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.42, 11.60, 11.37 | 12.78, 128.24, 12.31 | 0; 379; 0 | 17.9, 17.3, 17.4 | 12.08, 12.80, 11.95 |
| | Final | 11.44, 11.31, 11.37 | 12.94, 12.30, 12.38 | 0 | 18.3, 17.4, 17.7 | 12.08, 12.02, 12.21 |
| `squeeze` | 0.8.0 | 12.16, 12.26, 12.07 | 20.94, 23.28, 22.83 | 0 | 21.6, 22.1, 21.1 | 14.95, 14.37, 14.24 |
| | Final | 11.91, 11.70, 11.98 | 17.22, 16.26, 17.37 | 0 | 21.6, 20.8, 22.4 | 14.52, 14.28, 14.29 |
| `shift` | 0.8.0 | 16.34, 15.68, 15.96 | 20.82, 18.79, 18.89 | 0 | 9.6, 9.0, 8.4 | 16.95, 15.77, 16.50 |
| | Final | 14.42, 14.42, 14.55 | 19.58, 18.39, 18.00 | 0 | 9.8, 10.0, 9.7 | 16.63, 18.07, 15.66 |
| `squeeze`, beside six busy programs | 0.8.0 | 12.35, 12.02, 11.93 | 28.64, 25.63, 22.34 | 0 | 20.3, 19.1, 19.1 | |
| | Final | 12.38, 12.35, 12.11 | 22.82, 20.25, 18.66 | 0 | 20.9, 20.8, 20.2 | |

| Whole turn | Added delay, ms | Over the bare loop's | Withheld by the hypervisor, s |
|---|---|---|---|
| 0.8.0 | 8.18, 46.77, 8.01 | 1.76, 10.84, 1.89 | 3.10, 3.57, 0.89 |
| Final | 6.58, 5.65, 5.92 | 1.49, 1.18, 1.46 | 1.92, 1.40, 1.53 |

The median added delay falls from 8.18 ms to 5.92, mostly on `squeeze`. 0.8.0's one `drift` of 128 ms was not traced, and the same seed gave it 12.58 before. The aims of 1.1 times the bare loop, and of 15 cores, are still missed.
**The 3 ms lost beside busy programs did not recur.** The final code is 3.7 to 5.8 ms faster in each pair, though the ranges overlap. Since `b18b2bb6` the program has gained only 11 lines, in consensus, so this is probably the spread between runs and machines, and no gain.

## The final code, against the first working version

The first working version is `4ec1dc61`. The method is the same, on another machine, with seeds 499895000, 499895010 and 499895020. Every turn finished.

| Trace | Program | p50, ms | p99, ms | Never met | Cores | Bare p99 |
|---|---|---|---|---|---|---|
| `drift` | First | 14.64, 15.30, 15.09 | 19.92, 22.30, 114.74 | 0; 0; 236 | 22.9, 22.9, 21.8 | 12.09, 12.17, 12.11 |
| | Final | 11.30, 11.29, 11.29 | 12.52, 12.46, 12.26 | 0 | 17.4, 17.2, 17.5 | 12.12, 12.18, 12.60 |
| `squeeze` | First | 22.52, 26.32, 21.65 | 97.19, 103.55, 84.41 | 777; 101; 39 | 24.7, 24.1, 24.6 | 14.52, 14.29, 14.14 |
| | Final | 11.64, 11.68, 12.33 | 15.85, 15.59, 23.45 | 0 | 20.1, 20.6, 21.2 | 14.13, 14.57, 14.87 |
| `shift` | First | 35.48, 33.16, 35.02 | 60.22, 52.15, 60.21 | 0 | 13.7, 14.2, 13.6 | 16.26, 16.75, 15.72 |
| | Final | 14.32, 14.21, 14.43 | 18.26, 17.87, 18.71 | 0 | 8.9, 9.3, 9.6 | 15.62, 16.39, 16.28 |
| `squeeze`, beside six busy programs | First | 43.18, 63.23, 45.79 | Never, never, never | 5,583; 28,143; 5,859 | 21.5, 21.4, 21.6 | |
| | Final | 11.80, 11.88, 13.60 | 18.31, 18.52, 24.94 | 0 | 19.7, 19.9, 19.6 | |

| Whole turn | Added delay, ms | Over the bare loop's | Withheld by the hypervisor, s |
|---|---|---|---|
| First | 49.11, 49.33, 76.45 | 11.45, 11.20, 19.16 | 0.63, 8.22, 1.01 |
| Final | 5.54, 5.31, 8.14 | 1.40, 1.21, 1.78 | 1.13, 1.36, 14.90 |

The median added delay falls from 49.33 ms to 5.54. The hypervisor disturbed the first version's second turn, and the final code's third.

**[The manual's figures](../docs/performance.md#the-live-loop) for the default fabric still hold on a quiet machine,** over these six turns of the final code. Five were undisturbed.
Their p99 is 12.3 to 12.9 ms on `drift`, 15.6 to 17.4 on `squeeze`, and 17.9 to 19.6 on `shift`, whose worst is 1.4 ms over the manual's undisturbed runs. All still miss their targets.
Beside busy programs the manual is pessimistic: it has 24.5 and 27.6 ms, and these have 18.3 to 22.8, with three under the target of 20. Duplex spines, gNMI and failures were not timed again.

## The live loop, against 0.8.0

0.8.0 is `f3cab7b4`, and now is `b18b2bb6`. The method is that of [the timings before](timings-after-stalls-and-rationing.md#the-live-loop-against-080), with seeds 499894000, 499894010 and 499894020.
**The third pair is poor evidence.** The hypervisor withheld 83 s from today's turn, against 1 to 3 s from each of the first four. 0.8.0's turn has no figures, since the scorer failed on the bare loop's `squeeze`. Its message was not kept.

| Trace | Program | p50, ms | p99, ms | Cores | Bare p99 |
|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.48, 11.41 | 13.12, 12.58 | 17.9, 17.7 | 11.93, 12.13 |
| | Now | 11.38, 11.39, 11.41 | 13.15, 12.44, 13.01 | 18.2, 17.6, 18.6 | 12.21, 11.91, 14.79 |
| `squeeze` | 0.8.0 | 11.92, 12.05 | 21.70, 21.25 | 21.3, 21.3 | 14.43, 14.47 |
| | Now | 11.76, 11.77, 15.99 | 17.77, 16.02, 32.42 | 21.2, 21.3, 21.1 | 14.56, 14.54, 17.43 |
| `shift` | 0.8.0 | 16.18, 16.48 | 20.44, 20.92 | 9.6, 9.9 | 16.28, 16.25 |
| | Now | 14.44, 14.36, 17.32 | 18.19, 18.05, 26.04 | 9.5, 9.5, 11.0 | 16.18, 16.44, 18.90 |
| `squeeze`, beside six busy programs | 0.8.0 | 12.16, 12.39 | 21.79, 24.51 | 20.5, 20.4 | |
| | Now | 13.01, 12.78, 33.20 | 24.46, 27.55, never | 20.8, 20.4, 16.7 | |
| Added delay; over the bare loop's | 0.8.0 | | 8.42, 8.25; 2.00, 1.93 | | |
| | Now | | 6.37, 5.50, 13.82; 1.48, 1.28, 1.96 | | |

Today's third turn left 3 needs of `squeeze` unmet, and 32,831 beside busy programs. All others were met. The aims of 1.1 times the bare loop, and of 15 cores, are missed.
**Beside busy programs, today's program is 3 ms slower in both quiet pairs.** In the timings before, it was within the spread. The cause was not looked for.

## 16,384 ToRs

`b18b2bb6` alone, with `--control-only`, `buffer_mib = 512`, 1.6 s of seeds 731501 to 731503, and the run's own score. No leader changed, and 4 s were withheld in all.

| | p50, ms | p99, ms | Never met | Cores | Rehearsed p50 / p99 | The manual had |
|---|---|---|---|---|---|---|
| `drift` | 11.7, 11.8, 12.2 | 17.3, 15.9, 16.4 | 0 | 20 | 11.5 / 16.9 | 14.7, 15.6 |
| `squeeze` | 20.7, 35.9, 35.3 | 90, never, never | 202; 12,738; 10,071, of 815,000 to 923,000 | 23 | 13.4 / 49.4 | 169, never |
| `shift` | 23.9, 25.8, 22.7 | 39.6, 43.2, 33.6 | 0 | 9 to 11 | 21.2 / 28.9 | 34.5, 43.6 |

The aim of 14 ms on `drift` is missed. The gains that rehearsal shows for bursts at this size do not show live. These runs were not profiled, and the bare loop was not run beside them.

## gNMI and duplex spines, against 0.8.0

`bench/devices.py` with seeds 731101 to 731103: 4,096 ToRs, 256 devices, and 3 s of two-way traffic. 0.8.0 has no `--control-only`. "Before" is `24750c4a`.
"After" has the fix of the next section and an hour of other changes, and ran on another machine. A cell is p99 in ms, with the needs never met in brackets.

| | 0.8.0 | Before | After |
|---|---|---|---|
| `drift` | Never (26,151; 18,442; 8,887), with a p50 of 94, 89, 85 | 38.3, 38.6, 38.7 | 35.4, 34.7, 42.2 |
| `drift`, `--control-only` | | 27.1, 26.3, 31.2 | 30.1, 26.2, 26.2 |
| `squeeze`, likewise | | 64.5, 61.1, 79.5 (0; 0; 46) | 50.3, 56.2, 48.0 (2; 0; 0) |
| `shift`, likewise | | 88.4, 84.4, 89.9 | 62.0, 69.6, 71.1 |
| With `--tcp`: `drift` | | 107, 101, 88 (596; 616; 598) | 85, 73, 128 (327; 20; 1,118) |
| `drift`, `--control-only` | | 60, 64, 52 (4; 10; 0) | 50, 42, 51 |
| `squeeze`, likewise | | 153, 125, 141 (2,257; 2,008; 922) | 83, 93, 103 (112; 48; 595) |
| `shift`, likewise | | Never, 160, 134 (8,327; 2,208; 0) | Never, 111, 126 (3,137; 6; 0) |
| No gNMI: `drift` | 13.5, 12.5, 12.9 | 15.0, 12.6, 12.4 | |
| `squeeze` | 22.9, 23.4, 22.1 | 24.5, 20.4, 19.5 | |
| `shift` | 24.3, 24.0, 23.3 | 25.0, 22.2, 27.1 | |

The hypervisor withheld 7 to 9 s from the first `drift` and `squeeze` without gNMI of "before", and 3 to 7 s from several others of that column and from the third `drift` of "after".
`--tcp` also puts the cluster's own links on TLS, which [the earlier column](gnmi-beats-and-caches.md#the-result) did not. With it, the cores of agents and devices are 8.9 and 6.4, 10.0 and 7.5, 10.7 and 7.8, and 4.5 and 3.1.
Duplex `shift` without gNMI is no faster than 0.8.0's, though the default fabric's is. The cause was not looked for.

## A busy agent is not a stalled one

Bursts over gNMI had become slower since they were last timed: 88 ms against 62 on `shift`, with half as many cores again in the agents. So work was being done twice.
I suspected three things: devices that count as silent, devices that count as slow, and the leader's watch for stalled agents. [A patch](paths/stall-watch-switches.patch) turned each off.
These are `--control-only` runs on seeds 731201 to 731203, by the run's own score.

| Turned off | `shift`: p99, ms | Moves a need | Verdicts of "stalled" | `squeeze`: p99, ms | Moves a need |
|---|---|---|---|---|---|
| Nothing | Never, 105, 84 | 1.58, 1.48, 1.38 | 819, 1,028, 481 | 60, 58, 86 | 1.35, 1.30, 1.41 |
| Slow devices | 98, 91, 91 | 1.59, 1.37, 1.37 | 836, 763, 679 | 61, 66, 77 | 1.36, 1.37, 1.38 |
| The shorter patience with a switch that has stalled | 67, 65, 70 | 1.13, 1.07, 1.12 | 16, 15, 19 | 52, 63, 54 | 1.20, 1.18, 1.21 |
| Stalled agents altogether | 58, 60, 56 | 1.00 | 0 | 53, 53, 50 | 1.14 |
| That, and silent devices | 58, 61, 63 | 1.00 | 0 | 47, 56, 54 | 1.14 |
| All three | 67, 60, 64 | 1.00 | 0 | 56, 51, 55 | 1.14 |

No verdict came from a device, so my first two guesses were wrong, as was [the older one](gnmi-beats-and-caches.md#what-stands-in-the-way) that late devices cause the extra moves. It was [bug 5021](bugs/5021-a-busy-switch-was-taken-for-a-stalled-one.md).

| Option | Verdict |
|---|---|
| No shorter patience | It [gained 2 to 3 ms](stalls-and-the-planner.md#slow-switches) where switches really stall, which the aim there needs |
| None after one false verdict | Not built. A fifth of real stalls of 5 to 60 ms end within the usual time, and the next would then cost 20 ms |
| **An allowance for each switch, which doubles after a false verdict and halves after a true one** | Chosen. Moves a need are 1.07 to 1.17 on `shift` and 1.20 on `squeeze`, as with no shorter patience. Switches that really stall cost 4.7, 6.1 and 6.4 ms over calm, against 6 to 7.5 before |

**What stands in the way of 20, 15, 33 and 33 ms.**

- The dark step, from the agent's command until all four devices show light, should take 10 ms. With no false verdict at all, its p50 and p99 are 28 and 44 ms on `shift`, and 18 and 36 on `squeeze`. On `drift` they are 15 and 23, and 17 and 29 with emulated traffic. So that step alone misses each target.
  [Its cause](gnmi-beats-and-caches.md#what-stands-in-the-way) is each agent's one thread, and a machine with 24 to 27 cores busy.
- In a burst, an agent is still silent for a whole 20 ms about five times a second, over all 16. That costs `shift` about 10 ms, and with TLS it still makes 1.4 to 1.5 moves a need. The agent would have to answer the leader from amid its work.

## Power and restarts

`24750c4a`, with `--gnmi` and 9 s of two-way `drift`, which has 726,000 needs. The fault comes at 1.5 s. No packet met a dark link, and no promise was broken. A cell is p50 / p99 in ms of the needs that began in the 250 ms from that time.

| Since the fault | 64 of 256 devices lose power for 1 s | All but the devices are killed, and started 200 ms later |
|---|---|---|
| 0.25 s | 57 / never, 33 / never, 26 / never | Never |
| 1 s | 35 / never, 26 / never, 24 / 173 | Never |
| 1.5 s | 28 / 198, 22 / never, 20 / 130 | 37 / 99, 28 / 54, 26 / 49 |
| 2 s | 32 / 313, 23 / 341, 22 / 126 | 26 / 43, 26 / 42, 21 / 31 |
| 3 s | 27 / 200, 24 / never, 20 / 125 | 29 / 47, 23 / 39, 20 / 35 |
| 6.5 s | 28 / 54, 22 / 34, 21 / 32 | 24 / 40, 22 / 34, 20 / 31 |
| Needs never met | 9,344, 10,585, 4,810 | 121,440, 105,687, 101,091 |
| Bytes lost, % | 0.01, 0.01, under 0.005 | 1.8, 1.6, 1.0 |

The tail after a loss of power lasts for seconds, presumably as a device that died in a Set is not used for 5 s. Neither was run again after the fix.

## Stalls, failures and brief traffic

These ran with the fix, and with no older program beside them. Their figures are in [More measurements](../docs/internals/measurements.md) and [Performance](../docs/performance.md#failures).

- **Stalls,** seeds 731301 to 731303. No calm run came near [the unexplained 95.8 ms](stalls-and-the-planner.md#slow-switches), so that stays unexplained. The one drop was 1,052,432 bytes of `buffer_overflow`, while replicas stalled. Why that buffer filled was not traced.
- **Failures of the leader,** seeds 731401 to 731403. The longest wait is one need's. The p99 of the same 310 ms was 27 to 33 ms after a kill, 28 to 39 after a pause, and 17 to 22 after a hand-over.
  The medians on `drift` are about 4 ms longer than the figures below, which another machine gave for an older release. The two were not run in turn.
- **Brief traffic** left 11 to 16 cores idle. Beside six pairs of 8 to 14 ms, lasting pairs have a p50 of 11.6 ms, but miss the p99 of 20 in two runs of three. Those two lit 42,000 and 43,000 circuits in vain, and the good one 30,000.
  That fits [a ration that lapses](rations.md#what-stands-in-the-way), but was not traced. With two such pairs no ration is needed, and 91% of the circuits are lit in vain.

## Rehearsed figures

The tables of gains, patterns and looking ahead were made again with `24750c4a`. Gains moved by three points at most, and missed shares by 0.1. Slow optics was repeated only for `drift` and `squeeze`.
Retarget times, faults and the other policies were rehearsed again after the last changes to planning. Only `helios` and the figures at 16,384 ToRs moved.
**`collective` at 4,096 ToRs is worse:** 199 / 251 ms, against 173 / 213 when planning was charged a third as much. `alltoall` drops 22.8%, against 20.7. I did not check that the charge is the cause.

## Figures that left the manual

They are of earlier releases, and were not measured again.

| Live, on 32 cores | Figures |
|---|---|
| `squeeze`, repeated until it is learned; 0.7.0 | p50 12.5 ms; p99 21.0, 21.2, 22.5 |
| `drift` at 8,192 ToRs; 0.7.0 | p50 11.5; p99 12.8, 13.1, 13.4; 21 cores |
| `shift` there | p50 20.6; p99 31.4, 35.4, 78.1; 14 cores. The machine could not emulate `squeeze` |
| Duplex `drift`, `squeeze`, `shift`; 0.7.0 | p99 12.0 to 12.1, 17.9 to 18.6, 19.1 to 24.0 |
| All rates climb in steps | p99 25 to 29 |
| `squeeze` on the busiest host seen | p99 48. Beside busy programs, 25,000 needs went unmet |
| `heliostat record` | Added at most 0.8 ms to p99 |
| The longest wait after a kill, a pause and a hand-over | `drift`: 27.7 to 28.5, 28.7 to 37.2, 18.9 to 22.4. `squeeze`: 31.5 to 43.8, 34.0 to 42.7, 29.8 to 32.1 |
| Replicas' memory at 128 ToRs, under traffic, commands and elections | 94 to 111 MiB after 20 minutes, 96 to 113 after 40, and 96 to 114 after 66. On a crowded machine, a leader had 129 after 38, and was still growing |
| The largest host, switch and collector, in an hour at 32 ToRs | 46, 27 and 19 MiB |

| The fast engine, on a shared machine | Threads | Time | Core-seconds | MiB |
|---|---|---|---|---|
| Six seconds of `drift` at 4,096 ToRs | 1 | 11 s | 11 | 560 |
| Ten minutes of it, with 4.2 GiB of results | 20 | 265 s | 1,294 | 1,820 |
| Facebook's hour of coflows | 1 | 30 s | 30 | 210 |
| `capacity --sweep split=0,16` on those | 16 | 102 s | 844 | 3,360 |
| 100,000 random flows in a second, at 1,024 ToRs | 1 | 1.6 s | 1.6 | 110 |

In 0.7.0, the fabric with demand-aware spines carried about 8% less of Facebook's coflows than the one without. That search did not end in 15 minutes on one core this time. `bench/reproduce search` was not run again either: `adaptive` had been behind `greedy` on 14 of its 500 mixes.
