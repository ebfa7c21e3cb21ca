# Where the live loop's time goes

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

## How it was counted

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

## What stands in the way

The mirror's 10 ms is most of a typical need, and `drift` is within 1.2 to 2.1 ms of its limit. In a burst, the obstacle is the planner's one thread. It computes for three quarters of the time, and takes until 6.7 ms to plan 90% of a `shift`,
where the limit allows about 1. The needs that come last then evict, and wait for a commit of 2.4 ms where a sync alone takes 0.2. Hosts and switches mostly wait, and finish together. Every burst of `squeeze` also has a tail of 11 ms or more,
because its last needs are planned that much later than the 90%. The rest goes with the machine: in all three kinds of traffic, the more that was withheld from a run, the worse was its p99.
