# Where the live loop's time goes

The newest table comes first.

## At `b18b2bb6`, the last

The job and the method are those of [the table at `a39674ff`](#at-a39674ff-against-a6789b72), on a virtual machine of 32 AMD EPYC cores that ran nothing else. **Each column is one trace** of 3 s, from seed 731601, played plainly and again under `perf`.
The hypervisor withheld under 1% of the machine. [The last timings](last-timings.md) have more runs, and worse ones.

| | `drift`: single needs | `shift`: 9 bursts of 24,500 | `squeeze`: 9 bursts of 9,000, amid single needs |
|---|---|---|---|
| **1. Retarget time, ms** | | | |
| The limit, with hops of 0.009 and a sync of 0.21 | 10.3 | 11.2 for a whole burst | 10.8 for a whole burst |
| p50 / p99 / the slowest. Every need was met | 11.30 / 12.27 / 20.8 | 14.25 / 18.31 / 25.7 | 11.71 / 16.39 / 36.4 |
| Over the limit | 1.2, for p99 | 1.7, for the median burst | **2.5**, likewise |
| **2. Phases: half / 90% / last, ms** | Over all needs | Medians over the bursts | Likewise |
| Planned: needs | 0.9 / 1.2 / 10.2 | 2.3 / 4.3 / 7.7 | 2.3 / 3.4 / 16.0 |
| Planned: hosts | | 5.4 / 7.7 / 7.7 | 10.6 / 16.0 / 16.0 |
| Planned: switches | | 6.4 / 6.7 / 7.7 | 7.4 / 14.6 / 16.0 |
| Lit: needs | 11.3 / 11.7 / 20.8 | 14.2 / 16.6 / 19.3 | 14.1 / 15.5 / 27.0 |
| Lit: hosts | | 18.0 / 19.3 / 19.3 | 21.4 / 27.0 / 27.0 |
| Lit: switches | | 18.4 / 18.9 / 19.3 | 19.1 / 25.9 / 27.0 |
| The long tail of needs | 9.1 | 2.1 | 11.1 |
| *Hops: typical / for a need at p99* | | | |
| `meter` | 0.07 / 0.17 | 0.06 / 0.11 | 0.08 / 0.28 |
| `report` | 0.07 / 0.23 | 0.32 / 0.35 | 0.10 / 0.62 |
| `queue` | 0.24 / 0.59 | 1.31 / **5.09** | 0.29 / **1.78** |
| `plan` | 0.13 / 0.21 | 0.32 / 0.16 | 0.23 / 0.55 |
| `prepare` | 0.22 / 0.29 | 0.48 / 0.04 | 0.25 / 0.05 |
| Or `commit` | 0.72 / 0.18 | 1.45 / 0.88 | 0.85 / 1.13 |
| And `command` | 0.17 / 0.05 | 0.34 / 0.22 | 0.20 / 0.37 |
| `release` | 0 / 0.02 | 0.04 / 1.02 | 0.01 / 0.68 |
| `dark` | 10.05 / 10.12 | 10.05 / 10.05 | 10.06 / 10.37 |
| `confirm` | 0.12 / 0.21 | 0.25 / 0.16 | 0.14 / 0.24 |
| **3. Computing / sending / on disk / waiting, %, under `perf`** | Throughout | Until 90% is lit | Likewise |
| The leader's loop | 51 / 35 / 0 / 13 (core 9, input 5) | 54 / 17 / 0 / 29 (input 17, core 9, timer 3) | 75 / 19 / 0 / 6 (core 3, input 2) |
| Its planner | 96 / 1 / 0 / 3 | 70 / 2 / 0 / 27 (loop 21, core 6) | 97 / 0 / 0 / 3 |
| Of the planner's time, reading the clock, as it does while it spins | 71 | 2 | 8 |
| A host's agent | 26 / 5 / 0 / 69 (timer 47, core 18) | 43 / 4 / 0 / 54 (core 27, input 15, timer 12) | 42 / 5 / 0 / 53 (timer 28, core 24) |
| A follower's loop | 24 / 2 / 1 / 74 (input 61, core 13) | 30 / 2 / 1 / 67 (input 46, timer 13, core 8) | 45 / 3 / 1 / 52 (input 31, core 15, timer 7) |
| A replica's log | 4 / 2 / 52 / 42 (core 27, loop 15) | 3 / 0 / 25 / 72 (loop 61, core 11) | 5 / 1 / 52 / 42 (core 24, loop 18) |
| A switch | 17 / 3 / 0 / 80 (timer 53, core 14, input 13) | 27 / 3 / 0 / 71 (input 39, core 19, timer 13) | 31 / 4 / 0 / 65 (timer 35, core 26) |
| p99 under `perf`, ms | 13.34 | 19.16 | 18.22 |
| **4. Why the last were last** | The slowest 1%, against all | A burst's last 10%, against the rest | Likewise |
| Waiting for others: mean ms until planned | 2.0 against 0.9 | 4.1 against 2.5; 8.0 for the very last | 3.6 against 2.4; 16.0 for the very last |
| More work: % of needs that evict | 11 against under 0.5 | 87 against 31 | 93 against 43 |
| More work: needs of the last host, and of the last switch, over the mean | | 1.00, and 1.17 | 1.00, and 0.96 |
| A slower machine | Not examined | No host or switch was last in over 3 bursts | Likewise |
| A fault | None, and no leader changed | Likewise | Likewise |

**What stands in the way.** On `drift`, the mirror is 10 ms of 11.3, and no other hop takes over 0.8. On `shift`, the planner's one thread computes for 89% of the 4.3 ms until 90% are planned, where the limit allows about 1.
On `squeeze`, a burst's [last few needs](bugs/4441-a-bursts-last-needs-waited-a-dark-time.md) are still planned 12 ms after the 90%, which alone keeps a whole burst above twice the limit. In bursts, hosts and switches also wait for a core for a fifth to a quarter of their time.

## At `d5870680`, on a busy machine

The job and the method are those of the next table, with one trace of 2 s for each column, from seed 4741. **The machine was busy:** a virtual one of 32 Xeon cores, at a load average of 19 to 22, beside compilers and live tests.
So waiting for a core is much of every tail, and the p99s are not the product's. [The leader's loop](the-leaders-loop.md#a-burst-traced) has a burst traced on quiet machines, where they were about 12.1, 18.3 and 16.4 ms.

| | `drift`: single needs | `shift`: 6 bursts of 24,500 | `squeeze`: 6 bursts of 9,000 |
|---|---|---|---|
| **1. Retarget time, ms** | | | |
| The limit, with hops of 0.01 and a sync of 0.2 | 10.3 | 11.2 for a whole burst | 10.8 for a whole burst |
| p50 / p99 / the slowest. Every need was met | 11.63 / 20.88 / 32.3 | 17.56 / 32.73 / 33.6 | 12.71 / 23.60 / 41.1 |
| **2. Phases: half / 90% / last, ms** | Over all needs | Medians over the bursts | Likewise |
| Planned: needs | 1.1 / 2.9 / 20.6 | 3.1 / 8.2 / 10.6 | 2.9 / 4.9 / 17.0 |
| Lit: needs | 11.6 / 14.1 / 32.3 | 17.3 / 22.4 / 26.7 | 15.7 / 19.0 / 29.3 |
| Lit: hosts | | 24.9 / 26.7 / 26.7 | 23.4 / 29.3 / 29.3 |
| Lit: switches | | 24.5 / 26.7 / 26.7 | 22.9 / 28.0 / 29.3 |
| The long tail of needs | 18.2 | 3.0 | 10.6 |
| *Hops: typical / for a need at p99* | | | |
| `meter` | 0.07 / 1.58 | 0.26 / 0.31 | 0.10 / 0.93 |
| `report` | 0.10 / 3.75 | 0.32 / 0.27 | 0.20 / 1.23 |
| `queue` | 0.32 / 1.66 | 1.73 / 14.56 | 0.36 / 4.07 |
| `plan` | 0.17 / 1.51 | 0.41 / 1.07 | 0.19 / 1.06 |
| `prepare` | 0.26 / 0.30 | 0.81 / 0 | 0.27 / 0.06 |
| Or `commit` | 0.60 / 0.12 | 1.69 / 1.67 | 0.80 / 2.47 |
| And `command` | 0.45 / 0.58 | 0.90 / 1.96 | 0.26 / 0.53 |
| `release` | 0 / 0.06 | 0.05 / 0.56 | 0.01 / 2.39 |
| `dark` | 10.04 / 10.30 | 10.05 / 11.26 | 10.04 / 10.13 |
| `confirm` | 0.12 / 0.71 | 0.31 / 0.83 | 0.17 / 0.41 |
| **3. Computing / sending / on disk / waiting, %, under `perf`** | Throughout | Until 90% is lit | Likewise |
| The leader's loop | 37 / 22 / 0 / 41 (core 32, input 10) | 31 / 10 / 0 / 59 (input 33, core 24) | 51 / 17 / 1 / 31 (core 20, input 8) |
| Its planner, whose spinning counts as computing | 58 / 1 / 0 / 42 (loop 27, core 14) | 45 / 2 / 0 / 53 (loop 42, core 11) | 83 / 2 / 0 / 15 (core 12, loop 4) |
| A host's agent | 20 / 4 / 0 / 76 (timer 37, core 28, input 11) | 19 / 1 / 0 / 80 (core 37, input 31, timer 11) | 28 / 5 / 0 / 67 (core 34, timer 32) |
| A follower's loop | 17 / 2 / 0 / 81 (input 64, core 16) | 17 / 2 / 0 / 81 (input 59, core 15) | 33 / 2 / 0 / 65 (input 40, core 19) |
| A replica's log | 3 / 1 / 25 / 72 (loop 46, core 26) | 1 / 0 / 7 / 92 (loop 83, core 9) | 2 / 1 / 28 / 69 (loop 37, core 32) |
| A switch | 11 / 2 / 0 / 87 (timer 44, input 26, core 16) | 11 / 2 / 0 / 87 (input 48, core 26, timer 13) | 20 / 3 / 0 / 77 (timer 46, core 23) |
| **4. Why the last were last** | The slowest 1%, against all | A burst's last 10%, against the rest | Likewise |
| Waiting for others: mean ms until planned | 9.5 against 1.6 | 9.4 against 5.6 | 5.1 against 3.5; 17.6 for the very last |
| More work: % of needs that evict | 2 against 1 | 81 against 38 | 89 against 47 |
| More work: the last host's needs, over the mean | | 1.01 | 0.94 |
| A slower machine | Not examined | No host or switch was last in over 2 bursts | In over 3 |
| A fault | None, and no leader changed | Likewise | Likewise |

The runs under `perf` were disturbed more: their p99s were 35 ms, never, and 66, with 0, 1,941 and 50 needs unmet. The table was not made again after the changes to the leader's loop.

## At `a39674ff`, against `a6789b72`

The job is to keep circuits pointed at traffic, at 4,096 ToRs and 64 spines. It ran on one virtual machine of 32 AMD EPYC cores that ran nothing else, so processes stand for machines, and the ToRs and optics are emulated.
Each commit was built with `scripts/build` and used its own `bench/phases.py`. The two took turns, the older always first, on the fresh seeds 86201, 86202 and 86203, with no warm-up:

    bench/phases.py record FOLDER --workloads WORKLOAD --runs 1 --seed SEED
    bench/phases.py report FOLDER --workloads WORKLOAD

Each trace of 3 s was played plainly, for parts 1, 2 and 4, and again under `perf`, for part 3. The report's parts were computed side by side, and only a digest of them was kept. **The hypervisor withheld up to 8.5% of the machine** from a plain run.
Three figures with commas are the three seeds, in order. Figures are of `a39674ff`, except in the rows marked *before*. Terms are counted [as for the older table](#how-it-was-counted).

| | `drift`: single needs | `shift`: bursts of 24,500 | `squeeze`: bursts of 9,000, amid single needs |
|---|---|---|---|
| **1. Retarget time, ms** | | | |
| The limit (derived below) | 10.3 | 11.3 for a whole burst | 10.8 for a whole burst |
| p50 | 11.27, 11.43, 11.38 | 14.79, 15.11, 15.33 | 11.75, 13.05, 12.35 |
| *Before* | 11.35, 11.45, 11.42 | 15.93, 16.75, 16.71 | 11.88, 13.19, 12.10 |
| p99 | **12.56, 13.57, 13.20** | **18.39, 21.10, 19.84** | **17.86, 23.23, 20.55** |
| *Before* | 12.24, 13.28, 12.89 | 19.58, 20.08, 20.94 | 19.88, 25.54, 21.56 |
| The slowest need | 23.7, 22.6, 23.6 | 18.7, 24.7, 25.4 | 57.4, 43.1, 43.6 |
| *Before* | 25.8, 23.8, 25.6 | 20.0, 22.2, 22.8 | 40.1, 59.2, 44.5 |
| A whole burst: the median | | 18.2, 20.0, 19.5, of 8, 10, 8 bursts | 30.9, 35.2, 32.6, of 10, 11, 10 bursts |
| *Before* | | 18.9, 20.2, 20.6 | 33.0, 38.4, 34.1 |
| Needs never met, at either commit | None, of 235,000 a run | None, of 196,000 to 245,000 | None, of 435,000 to 444,000 |
| Share of the machine withheld, % | 0.1, 3.5, 1.7 | 0.1, 0.5, 0.4 | 0.3, 8.5, 4.6 |
| *Before* | 0.1, 0.4, 0.9 | 0.1, 0.1, 0.3 | 0.7, 7.4, 2.0 |
| **2. Phases: half / 90% / last, ms since the need began** | Over all needs | Medians over the bursts | Medians over the bursts |
| Reported and planned: needs | 0.8 / 1.1 / 13.3, 0.9 / 1.4 / 12.3, 0.9 / 1.3 / 13.2 | 3.2 / 4.5 / 5.8, 3.4 / 4.9 / 7.5, 3.7 / 5.3 / 6.2 | 3.1 / 5.7 / 19.2, 3.2 / 5.9 / 21.9, 3.3 / 5.9 / 19.7 |
| *Before* | 0.9 / 1.3 / 15.3, 1.0 / 1.4 / 13.3, 1.0 / 1.3 / 15.2 | 4.4 / 6.3 / 6.6, 4.6 / 7.0 / 7.4, 4.8 / 6.8 / 7.8 | 4.7 / 7.8 / 21.5, 5.0 / 8.3 / 25.7, 4.9 / 8.1 / 22.1 |
| The same: hosts, third seed | | 5.9 / 6.2 / 6.2 | 17.7 / 19.7 / 19.7 |
| The same: switches, third seed | | 6.2 / 6.2 / 6.2 | 17.4 / 19.2 / 19.7 |
| Committed, moved and lit: needs | 11.3 / 11.6 / 23.7, 11.4 / 12.0 / 22.6, 11.4 / 11.9 / 23.6 | 14.9 / 16.8 / 18.2, 15.1 / 18.0 / 20.0, 15.3 / 18.5 / 19.5 | 14.2 / 16.9 / 30.9, 16.8 / 20.9 / 35.2, 15.5 / 18.1 / 32.6 |
| *Before* | 11.4 / 11.7 / 25.8, 11.5 / 12.0 / 23.8, 11.4 / 11.9 / 25.6 | 15.9 / 18.2 / 18.9, 16.7 / 18.8 / 20.2, 16.6 / 19.3 / 20.6 | 16.3 / 19.3 / 33.0, 18.8 / 23.7 / 38.4, 17.5 / 20.3 / 34.1 |
| The same: hosts, third seed | | 19.1 / 19.5 / 19.5 | 29.9 / 32.6 / 32.6 |
| The same: switches, third seed | | 19.1 / 19.4 / 19.5 | 29.5 / 31.8 / 32.6 |
| The long tail until lit: needs | 12.1, 10.6, 11.7 | 1.4, 2.3, 1.0 | **13.9, 14.7, 14.2** |
| *[Each hop's](../docs/internals/results.md#where-the-time-goes) length for a need at p99 (and typically, on the third seed)* | | | |
| `meter` | 0.41, 0.52, 0.50 (0.07) | 0.10, 0.03, 0.12 (0.06) | 0.17, 0.52, 0.12 (0.10) |
| `report` | 0.20, 0.29, 0.42 (0.08) | 0.34, 0.28, 0.42 (0.37) | 0.66, 1.32, 1.01 (0.15) |
| `queue` | 0.45, 0.59, 0.60 (0.28) | **3.52, 9.19, 4.01** (1.94) | **3.23, 2.47, 5.50** (0.39) |
| *Before* | 0.68, 0.72, 0.68 (0.33) | 4.34, 5.23, 5.36 (3.02) | 5.50, 4.63, 5.93 (0.49) |
| `plan` | 0.13, 0.39, 0.31 (0.13) | 0.08, 0.20, 0.59 (0.87) | 1.57, 2.88, 1.19 (0.27) |
| `prepare`, if both ports are free | 0.24, 0.39, 0.36 (0.23) | 0, 0, 0 (0.44) | 0.03, 0.03, 0 (0.29) |
| Or else `commit` | 0.09, 0.11, 0.11 (0.81) | **2.95, 0.87, 2.32** (2.02) | 1.15, 3.99, 1.57 (1.39) |
| And `command` | 0.03, 0.02, 0.04 (0.20) | 0.55, 0.13, 0.51 (0.40) | 0.22, 0.71, 0.34 (0.25) |
| `release` | 0.02, 0.01, 0.02 (0) | 0.26, 0.01, 1.09 (0.04) | 0.05, 0.09, 0.04 (0.01) |
| `dark` | 10.09, 10.25, 10.16 (10.05) | 10.14, 10.05, 10.08 (10.05) | 10.08, 10.23, 10.21 (10.07) |
| `confirm` | 0.58, 0.66, 0.30 (0.12) | 0.17, 0.08, 0.27 (0.29) | 0.26, 0.55, 0.25 (0.16) |
| **3. Computing / sending / on disk / waiting, % of a thread's time. What it waited for is of the third seed** | Throughout | Until 90% of a burst is lit | Until 90% of a burst is lit |
| The leader's loop | 48 / 34 / 0 / 17, 51 / 33 / 0 / 15, 48 / 36 / 0 / 15 (core 10, input 5) | 51 / 10 / 1 / 39, 44 / 10 / 0 / 46, 55 / 12 / 0 / 33 (input 19, core 11, timer 3) | 69 / 18 / 0 / 13, 71 / 19 / 0 / 10, 67 / 26 / 0 / 7 (core 4, input 2, timer 1) |
| Its planner, whose spinning counts as computing | 96 / 1 / 0 / 2, 96 / 0 / 0 / 3, 93 / 0 / 0 / 6 (loop 5, core 1) | 65 / 2 / 0 / 33, 66 / 2 / 0 / 32, 69 / 1 / 0 / 30 (loop 22, core 8) | 93 / 0 / 0 / 7, 99 / 0 / 0 / 0, 97 / 0 / 0 / 3 (loop 3) |
| Its planner's computing, only until 90% is planned | | 87, 85, 78 | 87, 99, 95 |
| A host's agent, third seed | 26 / 6 / 0 / 68 (timer 44, core 19, input 5) | 42 / 2 / 0 / 55 (core 27, input 17, timer 11) | 41 / 5 / 0 / 53 (timer 28, core 24, input 1) |
| A follower's loop, likewise | 24 / 2 / 0 / 73 (input 57, core 16) | 30 / 1 / 0 / 68 (input 44, timer 15, core 9) | 44 / 2 / 1 / 54 (input 26, core 20, timer 8) |
| A replica's log, likewise | 4 / 2 / 50 / 44 (core 30, loop 14) | 2 / 0 / 21 / 78 (loop 68, core 10) | 3 / 1 / 44 / 51 (loop 26, core 25) |
| A switch, likewise | 16 / 4 / 0 / 80 (timer 44, input 18, core 18) | 27 / 3 / 0 / 71 (input 37, core 19, timer 15) | 29 / 4 / 0 / 67 (timer 31, core 29, input 7) |
| p99 under `perf`, ms | 12.53, 13.25, 14.66 | 19.48, 25.86, 21.46 | 24.02, 19.87, 23.80 |
| *Before* | 12.65, 13.10, 14.41 | 20.78, 23.41, 24.58 | 21.88, 31.15, 35.72 |
| **4. Why the last were last** | The slowest 1%, against all | A burst's last 10%, against the rest | Likewise |
| Waiting for others: mean ms until planned | 2.4, 2.7, 2.7 against 0.9, 1.0, 1.0 | 4.5, 5.4, 5.6 against 3.0, 3.4, 3.5 | 6.1, 6.6, 6.8 against 3.0, 3.8, 3.6; and 19.3, 21.8, 20.7 for the very last |
| More work: % of needs that evict, and so wait for the commit | 2, 4, 3 against under 0.5 | **93, 88, 93 against 30, 31, 30** | **95, 94, 95 against 42, 45, 43** |
| More work: needs of the last host, and of the last switch, over the mean | | 0.98 to 1.02, and 0.93 to 1.07 | 1.00, and 0.94 to 1.02 |
| A slower machine | Not examined | No host or switch was last in over 3 bursts of a run | Likewise |
| A fault | None was injected, and no leader changed | Likewise | Likewise |

**The limit** is the older table's sum, with the parts measured again beside the runs of `a39674ff`. A hop to a peer that polls took 0.006, 0.011 and 0.008 ms, and a sync of 150 kB took 0.18, 0.28 and 0.25.
With the medians, a single need takes 10.25 + 3 × 0.008 = 10.3. A burst takes 10.25 + 5 × 0.008 + 0.25, and 30 ns to place each need: 11.3 for `shift` and 10.8 for `squeeze`.
So p99 is 1.2 to 1.3 times the limit on `drift`. A whole burst is 1.6 to 1.8 times it on `shift`, and **2.9 to 3.3 times on `squeeze`, which misses the aim of twice**.

### What changed

**Bursts are planned sooner.** From `a6789b72`, the time until 90% of a burst is planned fell by 1.5 to 2.0 ms on `shift`, and by 2.1 to 2.5 on `squeeze`. That is what [taking peaks off the hot path](peaks-off-the-hot-path.md) aimed at, but the commits between were not timed one by one.
The p99 of `squeeze` fell by 1.0 to 2.3 ms. That of `shift` fell by 1.2 and 1.1 on two seeds, and **rose by 1.0** on the second, where a need at p99 spent 9.2 ms in `queue`. On every seed, the last needs of `shift` gained less than the 90% did.

**The p99 of `drift` is 0.3 ms slower in all three pairs,** while its p50 is a little faster. These are the differences, `a39674ff` less `a6789b72`, in ms. The hops left out moved by 0.04 at most.

| Seed | p50 | p99 | `meter` | `report` | `queue` | `plan` | `prepare` | `dark` | `confirm` | p99 under `perf` |
|---|---|---|---|---|---|---|---|---|---|---|
| 86201 | -0.08 | +0.32 | **+0.28** | +0.07 | -0.23 | -0.05 | -0.08 | 0 | **+0.40** | -0.12 |
| 86202 | -0.02 | +0.29 | +0.06 | +0.03 | -0.13 | +0.15 | +0.06 | +0.15 | +0.03 | +0.15 |
| 86203 | -0.04 | +0.31 | +0.11 | +0.12 | -0.08 | +0.03 | +0.05 | +0.01 | +0.01 | +0.25 |

`meter`, `report` and `confirm` grew in every pair, and `queue` shrank. In the first pair, the only one with almost nothing withheld, the loss is in `meter` and `confirm`, which both end at a host. So the hosts' agents are the place to look first, and not the wait for the planner.
That is a lead, and no cause. In the other two pairs more of the machine was withheld from the newer commit, which could explain them. The older commit's own p99 spans 1.0 ms, and under `perf` the first pair went the other way.
But [two](peaks-off-the-hot-path.md) [earlier](first-timings-of-0.9.0.md) series leaned the same way.

**Since the older table,** the middle p99 went from 17.1 to 13.2 ms on `drift`, from 28.9 to 19.8 on `shift`, and from 35.2 to 20.6 on `squeeze`. That machine was shared with other programs, so this is no measure of the code.
The tail of `squeeze` has not moved: it was 13.3 ms, and is 14. On `drift`, the planner now seems to compute for over 90% of the time, against 36%. It does at `a6789b72` too. Much of that is presumably spinning, as a typical `plan` takes 0.13 ms.

### What stands in the way

- **`squeeze`:** a burst's last need is planned 13.5 to 15.7 ms after the 90%, even with almost nothing withheld, and it evicts. Planning the 90% sooner left that gap as it was. It is a little over one dark time, so these needs may wait for an earlier move to end. That was a guess, and [was right](bugs/4441-a-bursts-last-needs-waited-a-dark-time.md).
- **`shift`:** the planner's one thread takes until 4.5 to 5.3 ms to plan 90% of a burst, where the limit allows about 1, and runs for 78 to 87% of that time. Nine in ten of the last needs then evict. A typical commit takes 1.7 to 2.0 ms, where a sync alone takes 0.25.
- **`drift`:** the mirror is 10 ms of 11.3. At p99, no other hop takes over 0.7 ms. The leader's loop is busy for 82 to 84% of the time, and hosts wait for a core for 16 to 19% of theirs.

### Not measured

- Real machines, networks and optics; gNMI; faults; any other size; traces longer than 3 s.
- The `detect` step, which the digest left out, and the 30 ns for placing a need.
- How much of the planner's running is work, and how much is spinning.
- The threads without `perf`. Under it, up to 5.7% of the machine was withheld, and no need went unmet.
- When half and 90% of the hosts had reported, or of the replicas had synced.
- Which commit slowed `drift`, and whether the order of the two programs matters. Nor why one need of `squeeze`, outside any burst, took 57 ms on the first seed.

## The older table, at `dec68873`

The job is to keep circuits pointed at traffic, at 4,096 ToRs and 64 spines, with the code of `dec68873`. **It ran on one virtual machine of 32 AMD EPYC cores, so processes stand for machines:**
8 hosts of 512 ToRs, 16 demand-aware switches and 5 replicas. They share one disk and have no network between them, and the ToRs and optics are emulated.

    bench/phases.py record FOLDER --seed 9401
    bench/phases.py report FOLDER

Each traffic has three traces of 3 s. Each trace was played plainly, for parts 1, 2 and 4, and again under `perf`, for part 3. **The machine was not quiet.** The hypervisor withheld up to 8% of it,
and other programs used about 15% just before the runs. So these times are worse than [the manual's](../docs/performance.md). All figures are measured, unless marked as derived. Three figures with commas are three runs.

| | `drift`: single needs | `shift`: bursts of 24,500 | `squeeze`: bursts of 9,000, amid single needs |
|---|---|---|---|
| **1. Retarget time, ms** | | | |
| The limit (derived below) | 10.3 | 11.3 for a whole burst | 10.8 for a whole burst |
| The typical need | 11.5, 12.4, 12.0 | 17.3, 16.0, 18.9 | 14.0, 13.1, 11.8 |
| The slowest 1% begin at | 15.5, 23.1, 17.1 | 28.9, 21.4, 34.5 | 40.6, 35.2, 19.4 |
| A whole burst: median (range) | | 22.4 (17.5 to 41.8), of 29 | 32.9 (28.8 to 63.7), of 26 |
| Needs never met | 0, **42**, 0, of 235,000 each | None | None |
| Share of the machine withheld, % | 1.6, 7.9, 7.2 | 2.9, 0.7, 7.6 | 6.6, 4.7, 1.9 |
| **2. Phases: half / 90% / last (long tail), ms since the need began** | The run with the middle p99 | Medians over the bursts | Medians over the bursts |
| Reported and planned: needs | 1.3 / 2.8 / 14.5 (11.6) | 4.8 / 6.7 / 8.5 (0.8) | 4.3 / 6.9 / 20.7 (14.0) |
| The same: hosts | | 7.5 / 8.5 / 8.5 (0) | 18.9 / 20.7 / 20.7 (0) |
| The same: switches | | 7.5 / 7.8 / 8.5 (0) | 18.5 / 20.2 / 20.7 (0) |
| Committed, moved and lit: needs | 12.0 / 13.9 / 26.0 (12.1) | 16.7 / 20.3 / 22.4 (1.7) | 17.0 / 19.8 / 32.9 (13.3) |
| The same: hosts | | 21.5 / 22.4 / 22.4 (0) | 31.3 / 32.9 / 32.9 (0) |
| The same: switches | | 21.6 / 22.1 / 22.4 (0.1) | 30.4 / 32.1 / 32.9 (0.1) |
| *[Each hop's](../docs/internals/results.md#where-the-time-goes) length: typical / for a need at p99* | The run with the middle p99 | Likewise | Likewise |
| `detect`: reading the counters | 0.28 / 0.41 | 0.27 / 0.26 | 0.28 / 0.21 |
| `meter`: until the host reports | 0.09 / 1.04 | 0.23 / 0.10 | 0.11 / 1.60 |
| `report`: until the leader has it | 0.12 / 0.59 | 0.36 / 0.28 | 0.16 / 1.15 |
| `queue`: waiting for the planner | 0.49 / **2.80** | 2.88 / **11.83** | 0.57 / 4.54 |
| `plan` | 0.21 / 0.71 | 0.87 / 0.46 | 0.29 / 0.32 |
| `prepare`, if both ports are free | 0.28 / 0.53 | 0.48 / 0 | 0.28 / 0.17 |
| Or else `commit` | 0.95 / 0.22 | 2.36 / 3.69 | 1.83 / **15.68** |
| And `command` | 0.26 / 0.06 | 0.45 / 1.00 | 0.28 / 0.67 |
| `release` | 0.01 / 0.03 | 0.05 / 0.07 | 0.01 / 0.38 |
| `dark`: the mirror turns | 10.06 / 10.25 | 10.06 / 10.38 | 10.06 / 10.11 |
| `confirm` | 0.14 / 0.51 | 0.30 / 0.76 | 0.17 / 0.39 |
| **3. Computing / sending / on disk / waiting (for what), % of a thread's time** | Throughout | Until 90% of a burst is lit | Until 90% of a burst is lit |
| A host's agent | 23 / 6 / 0 / 71 (timer 40, core 23, input 8) | 32 / 3 / 0 / 65 (input 25, core 24, timer 17) | 34 / 4 / 0 / 62 (timer 30, core 27, input 5) |
| The leader's loop | 42 / 27 / 0 / 31 (core 22, input 8, timer 1) | 43 / 12 / 0 / 45 (input 23, core 15, timer 7) | 56 / 13 / 0 / 31 (core 22, timer 6, input 4) |
| Its planner | 36 / 1 / 0 / 64 (loop 50, core 14) | 59 / 1 / 0 / 40 (loop 25, core 14) | 74 / 0 / 0 / 25 (core 18, loop 7) |
| Its planner, only until 90% is planned | | **79** / 1 / 0 / 20 (core 12, loop 8) | **75** / 0 / 0 / 25 (core 21, loop 4) |
| A follower's loop | 25 / 2 / 0 / 72 (input 54, core 17, timer 1) | 30 / 2 / 0 / 68 (input 46, timer 13, core 9) | 41 / 2 / 0 / 57 (input 26, core 22, timer 9) |
| A replica's log | 3 / 1 / 36 / 61 (loop 40, core 20) | 1 / 0 / 15 / 84 (loop 76, core 7) | 2 / 1 / 24 / 73 (loop 59, core 15) |
| A switch | 13 / 3 / 0 / 84 (timer 38, input 28, core 18) | 22 / 2 / 0 / 76 (input 45, core 18, timer 13) | 22 / 3 / 0 / 76 (timer 31, core 27, input 18) |
| **4. Why the last were last** | The slowest 1%, against all | A burst's last 10%, against the rest | Likewise |
| Waiting for others: mean ms until planned | 5.0, 52.4, 8.1 against 1.2, 2.4, 1.7 | 7.5 against 5.1 | 9.9 against 5.8, and 24.4 for the very last |
| More work: needs that evict a circuit, and so wait for the commit | 2 to 5% against 1% | **89% against 31%** | **94% against 47%** |
| More work: needs of the last host, and of the last switch, over the mean | | 1.01 and 1.05 | 1.01 and 1.02 |
| A slower machine | None but the stall below was found | Each host was last at times, but hosts 6 and 7 in 15 bursts of 29. No switch in over 5 | No host or switch was last in over 6 bursts of 26 |
| A fault. None was injected, and no leader changed | In the second run, host 6 did not run for 120 ms | None seen | None seen. In the middle run, the leader's slowest 1% of syncs took 11 to 19 ms |

### How it was counted

**The limit** is a sum. The dark time of 10 ms and one counter period of 0.25 ms are settings. A hop took 0.015 ms to a peer that polls, and 0.055 to one that sleeps, on a Unix socket and with Python's own time.
Overwriting and syncing 500 bytes took 0.12 ms, and 150 kB took 0.21. Those are medians of 500, taken just before the runs. A need with free ports takes three hops, and its sync passes in the dark: 10.25 + 3 × 0.015 = 10.3.
A burst's last need evicts, so it takes five hops and the larger sync, after all are placed at 30 ns each: 10.25 + 0.075 + 0.21 + 0.74 = 11.3 for `shift`, and with 0.27 for placing, 10.8 for `squeeze`.
The 30 ns is the least in [roofline.md](roofline.md), and was not measured again.

**Phases** join each need of the trace with its stage in `schedule.jsonl` and its circuit in `circuits.csv`. That gives the score's own p50 and p99 to within 0.02 ms, except where it leaves out unmet needs. A host or switch has finished when its last need has.
Of 8 hosts, 90% means all, so their tail is 0 by definition. A tail is the median of the bursts' tails, not the difference of two medians. A hop at p99 is a mean that counts 0 for needs that skip it.

**Threads** were followed through every switch of context. The time that one ran is divided by samples of its function, about 2,000 a second, so that split is an estimate. *Sending* includes receiving, encoding and decoding, but not
copies in the C library or code inlined elsewhere. *Computing* is the rest, with the kernel's work to sleep and wake. A thread waits for *input* in `epoll_wait`, for a *timer* between its looks for input, and for its own process's *loop*
to give it work, which the planner does partly by spinning. It waits for a *core* from when it is woken or preempted until it runs, which includes waking a halted virtual core. Cores withheld from a running thread count as its work.

**Not measured:**

- Real machines, networks and optics.
- When half and 90% of the hosts had reported, or of the replicas had synced. The results keep only each hop's length.
- The threads without `perf`. Under it, the typical need took from 1.2 ms less to 1.5 more, and up to 15% of the machine was withheld. Syncs of 158 and 51 ms, perhaps behind its own writes, took two runs' p99 to 126 and 77 ms. Two runs of `drift` left 370 and 13 needs unmet.
- Why host 6 stopped, whether that stall explains all 42 unmet needs, and why `squeeze`'s last needs are planned so late.

### What stands in the way

The mirror's 10 ms is most of a typical need, and `drift` is within 1.2 to 2.1 ms of its limit. In a burst, the obstacle is the planner's one thread. It computes for three quarters of the time, and takes until 6.7 ms to plan 90% of a `shift`,
where the limit allows about 1. The needs that come last then evict, and wait for a commit of 2.4 ms where a sync alone takes 0.2. Hosts and switches mostly wait, and finish together. Every burst of `squeeze` also has a tail of 11 ms or more,
because its last needs are planned that much later than the 90%. The rest goes with the machine: in all three kinds of traffic, the more that was withheld from a run, the worse was its p99.
