# Timings after stalls and rationing

These runs time 0.9.0 after its work on stalled processes and on rationing brief pairs. The method is that of [the timings before](timings-with-two-routes-and-the-placer.md).
Each comparison had a fresh virtual machine with 32 AMD EPYC cores, which ran nothing else. Both commits were built by `scripts/build` and ran in turn, three times, with no warm-up.
A cell lists the runs in order, and no run was left out. "Withheld" is the time for which the machine's cores waited for the hypervisor, over one commit's whole turn.

## The live loop, against 0.8.0

0.8.0 is `f3cab7b4`, and now is `693c0d51`. Each run is `heliostat run --trace TRACE --tors 4096 --out OUT`, on the default fabric with emulated traffic.
Traces last 3 s and come from a second generator, with seeds 499891000, 499891010 and 499891020. `circuits.csv` is scored from outside.
The bare loop took a turn after each quiet run. Added delay is the mean p99 of the three quiet traces, less the 10 ms of darkness. Every need of every run was met.

| Trace | Program | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.34, 11.39, 11.36 | 12.30, 12.79, 12.40 | 16.7, 17.6, 17.4 | 11.21, 11.24, 11.25 | 12.15, 12.03, 12.04 | 9.5, 10.0, 9.5 |
| | Now | 11.28, 11.30, 11.30 | 12.46, 12.42, 12.24 | 17.4, 17.7, 17.5 | 11.33, 11.32, 11.29 | 12.14, 12.30, 12.12 | 9.4, 9.8, 9.4 |
| `squeeze` | 0.8.0 | 11.86, 11.87, 11.92 | 20.30, 19.55, 21.29 | 20.6, 20.4, 21.1 | 11.50, 11.54, 11.50 | 14.13, 14.46, 14.42 | 11.8, 11.8, 11.6 |
| | Now | 12.14, 11.88, 11.97 | 19.46, 16.77, 17.34 | 21.2, 21.8, 21.8 | 11.82, 11.51, 11.57 | 16.17, 14.71, 14.82 | 11.9, 11.9, 11.5 |
| `shift` | 0.8.0 | 16.30, 16.38, 15.98 | 21.49, 19.94, 22.85 | 9.0, 9.3, 9.0 | 14.41, 14.16, 14.34 | 16.58, 16.77, 15.80 | 2.5, 2.6, 2.5 |
| | Now | 14.44, 14.14, 14.31 | 18.36, 19.32, 18.92 | 9.8, 9.3, 9.1 | 14.54, 14.72, 14.32 | 16.91, 17.02, 16.45 | 2.7, 2.6, 2.5 |
| `squeeze`, beside six busy programs | 0.8.0 | 11.88, 12.09, 12.17 | 20.92, 23.50, 26.13 | 19.4, 19.6, 19.5 | | | |
| | Now | 13.24, 12.36, 12.06 | 23.02, 23.61, 20.93 | 19.7, 20.5, 20.4 | | | |

| Program | Added delay, ms | Over the bare loop's | Withheld, s |
|---|---|---|---|
| 0.8.0 | 8.03, 7.43, 8.85 | 1.87, 1.68, 2.16 | 0.6, 2.9, 1.4 |
| Now | 6.76, 6.17, 6.17 | 1.33, 1.32, 1.38 | 18.1, 2.8, 2.0 |

The p99 of `squeeze` and `shift` is lower than 0.8.0's in every pair. That of `drift`, and of `squeeze` beside busy programs, is within the spread. The aims of 1.1 times the bare loop's added delay, and of 15 cores on `squeeze`, are still missed.
The bare loop was slower in today's turns than in those of 0.8.0, which flatters the ratio. Over the bare loop of 0.8.0's turns, it would be 1.58, 1.40 and 1.51.
`ff3d0ca7` had 5.56 to 6.24 ms of added delay on another machine of this kind, with other seeds. So these runs show no gain since then.

## Long traces

Before is `d5870680`, and now is `be254e6f`. The traces are synthetic flow records with seed 7671, the same in every run: an hour at 4,096 ToRs, and a day at 256. `/usr/bin/time` gave the figures.

| Case | Command, after `heliostat` and without `--out` |
|---|---|
| Hour | `rehearse --engine fast --trace hour.csv --tors 4096`, with `--fabric` unless it is the default |
| Day | `capacity --trace day.csv --tors 256 --policy adaptive --fabric packet.toml` |
| Import | `trace import flows.csv --format nfdump --map racks.csv --utc`, on the day written as nfdump's CSV |
| Three offers | `capacity --trace imported.csv --tors 256 --policy adaptive --fabric mixed.toml electrical.toml rotors.toml` |

The packet fabric has no static or rotor spines, `link_gbps = 400`, `demand_aware = {spines = 8, duplex = true, reconfiguration_us = 25000}` and `packet = {gbps = 3200, oversubscription = 3}`. The slow one is the same with 100 Gb/s circuits.
The offers are priced. They are 64 rotors; a packet network of 4,000 Gb/s, oversubscribed twice; and the packet fabric with three classes of racks:

| ToRs | Demand-aware spines | Circuits, Gb/s | Packets, Gb/s |
|---|---|---|---|
| 0 to 63 | 8 | 800 | 3,200 |
| 64 to 127 | 4 | 400 | 2,400 |
| 128 to 255 | None | | 3,200 |

A dash is a run that was skipped for lack of time. The hypervisor withheld 27, 0.4 and 0.02 s from the earlier program, and **1,487**, 30 and 2.3 s from today's. So today's first run of each case was badly disturbed.

| Case | Aim, s | Program | Time, s | Core-seconds | Peak MiB |
|---|---|---|---|---|---|
| Hour, default fabric | 25 | Before | 17.5, 18.1, 13.0 | 57, 60, 44 | 392, 391, 391 |
| | | Now | 23.2, 17.6, 14.2 | 68, 57, 47 | 391, 393, 394 |
| Hour, packet fabric | 60 | Before | 11.4, 13.1, 8.6 | 45, 49, 36 | 352, 356, 354 |
| | | Now | 16.2, 10.7, 9.2 | 56, 42, 38 | 356, 352, 354 |
| Day, packet fabric | 120 | Before | 56.6, -, - | 1,453, -, - | 1,205, -, - |
| | | Now | 109.5, 80.0, 74.4 | 2,390, 2,060, 1,969 | 1,370, 1,314, 1,307 |
| Hour, slow fabric | | Now | 51.9, -, - | 95, -, - | 411, -, - |
| Day, slow fabric | | Now | 236.2, -, - | 5,621, -, - | 1,297, -, - |
| Import | | Now | 2.8, 2.1, - | 6, 5, - | 134, 133, - |
| Three offers | 600, with the import | Now | 206.3, 133.7, - | 5,239, 3,510, - | 1,086, 1,084, - |

Every aim was met in every run, and memory stayed under 2 GiB. No hour dropped a byte. The slow fabric's day took twice the aim for the packet fabric, but its only run was the disturbed one.

**The day's search has probably become slower.** Today's best run took 31% more time and 36% more processor time than the earlier program's only run. The cause was not looked for.
The answer was 3.29 times the traffic before, and is 3.28 now, so the two searches may have tried different loads. The slow fabric carries 2.29 times.
Of the offers, the rotors carry 2.96 times, which is 29% more than the electrical network. They also give the most for the money, by 6% over the mixed fabric.

I expected 25 minutes for this comparison, and it took 30. The builds alone took 10.

## Processes that keep stalling

Before is `d5870680`, and now is `3d36e028`, with seeds 820401 to 820403. The method is that of [the first timings](first-timings-of-0.9.0.md#processes-that-keep-stalling): 198 ToRs on 66 hosts, and 5 s of `drift`.

**Only the third pair was quiet.** The hypervisor withheld 193, 93 and 0.7 s from the earlier program, and 191, 137 and 3.0 s from today's, whose turns include the next section's runs.
In the first two pairs, runs with nothing stalled were often worse than those with everything stalled, so they cannot rank the programs.

| Stalled | Program | p50, ms | p99, ms | Needs never met | MB dropped |
|---|---|---|---|---|---|
| Nothing | Before | 18.74, 17.14, 13.16 | 44.48, 33.25, 15.58 | 0 | 0 |
| | Now | 16.41, 19.33, 13.22 | 68.63, 39.33, 15.56 | 0 | 0 |
| Gateways and collectors | Before | 26.04, 15.11, 13.26 | 61.59, 22.31, 15.58 | 0 | 0 |
| | Now | 15.84, 15.95, 13.24 | 27.57, 29.11, 15.52 | 0 | 0 |
| Demand-aware switches | Before | 21.35, 13.50, 13.44 | 70.55, 28.27, 26.11 | 1, 0, 0 | 0 |
| | Now | 18.06, 21.45, 13.53 | 37.06, 52.11, 23.40 | 0 | 0 |
| Replicas | Before | 13.62, 13.42, 13.27 | 22.14, 17.85, 15.64 | 0 | 0 |
| | Now | 20.74, 16.41, 13.31 | 40.73, 34.05, 15.80 | 0 | 0 |
| All of those | Before | 13.31, 15.28, 13.30 | 26.16, 54.89, 25.72 | 0 | 12, 46, 0 |
| | Now | 15.73, 13.53, 13.34 | 32.63, 21.39, 24.10 | 0 | 2, 0, 1 |

Drops are rounded to whole MB. Today's quiet run meets each aim for delay, that for switches narrowly: 7.84 ms over calm, where the aim is 8. That is one run.
The aim of dropping nothing is **missed** in two runs of three, the quiet one among them. The cause was not recorded.

## The layout for 1,000 machines

`3d36e028` alone, after each turn above: `timeout -k 10 100 bench/start_cost.py build/heliostat 1000 --patience-s 30 --rest-s 10`.

**It was not ready in any of three tries,** though the third was quiet. The aim is 15 s.

| | Three tries |
|---|---|
| Launching 1,000 processes, s | 3.4, 2.4, 2.9 |
| Still not ready after, s | 38.6, 37.8, 38.1 |
| Packets by then | 11,532,315; 13,072,432; 11,834,584 |

| Role | Processes | Processor seconds by then | Cores afterwards | Each ran, ms a second | Each waited, ms a second | Each woke, a second |
|---|---|---|---|---|---|---|
| Replica | 5 | 20.7, 21.7, 21.7 | 0.49, 0.47, 0.38 | 98.9, 94.8, 75.5 | 1,053, 957, 753 | 192, 185, 150 |
| Collector | 21 | 86.3, 79.8, 84.3 | 1.71, 1.83, 1.30 | 81.4, 86.9, 62.1 | 990, 860, 720 | 107, 130, 108 |
| Switch | 64 | 208.3, 211.5, 207.9 | 5.09, 5.71, 4.35 | 79.6, 89.2, 67.9 | 1,019, 871, 723 | 130, 148, 113 |
| Host | 865 | 714.9, 786.7, 816.0 | 22.03, 18.64, 16.88 | 25.5, 21.5, 19.5 | 330, 213, 207 | 161, 150, 129 |
| Gateway | 45 | 184.1, 210.4, 203.0 | 3.89, 4.55, 4.50 | 86.5, 101.1, 100.1 | 927, 887, 895 | 132, 178, 169 |

The machine was full: the cores add up to 33.2, 31.2 and 27.4, and every role waited about ten times as long as it ran. A sum can pass 32, since reading the counters of 1,000 processes takes time.
That fits [the estimate](a-thousand-processes.md#the-cost-at-rest) of 30 to 38 cores at rest. It says nothing about 1,000 real machines.

Each time, `cluster wait --timeout-s 30` had not ended after 35 s, and was killed. The limit of 100 s then ended the script before its last line.

## The recommended fabric, on the final code

Waves changed twice after the manual's table was measured, so `bench/recommended.py --seed 8823` ran again at `937e8b6e`.
Against 16 static spines and 48 rotors, it carried 138% on `drift`, 107 on `shift`, 103 on `alltoall`, 96 on `uniform`, 127 on `fanin` and 99 on `fanout`.
