# Rehearsing faster than real time

## The problem

After [the work on the data plane](cpu-cost.md), 5 s of `drift` at 4,096 ToRs took 5.1 to 5.5 s on 16 threads on one
machine, and 3.4 to 3.8 s on a faster one. All figures here are from the faster one, 32 cores of an AMD EPYC, which other
builds shared. Timing every job with the cycle counter showed where a run of 4.1 s went.

| Part | Before, s | After, s |
|---|---|---|
| Loading and booting | 0.33 | 0.13 |
| The longest job of each window, and handing jobs out | 2.80 | 1.97 |
| The director, alone | 0.32 | 0.06 |
| Finding the next window | 0.17 | 0.14 |
| Scoring and writing | 0.48 | 0.27 |

The windows also gained from changes to the ToRs in the same hours. With later ones, to the planner too, the whole
command took 2.1 to 2.2 s.

## What was done

- The director waited for the back office at each sample of the time series, and made a system call to wake it for each
  record. Samples are now finished in the office, which is woken for 32 jobs at a time.
- Feeders [make 20 ms of batches at once](feeders.md), which cut the time in which one was the longest job from 0.20 to 0.12 s.
- The trace is parsed in chunks, side by side, until a chunk has a quote in it, since a quoted field may hold line ends.
  Rows that come in order skip the sorter.
- Checking ports and formatting `circuits.csv` run beside the sweeps that score, and no longer ahead of them.

## Spinning, after all

Waiting threads had yielded, as that [won on a loaded machine](parallel-simulator.md). But a thread that yields gives its
core even to a job of the idle class, for milliseconds, and beside builds of that class two runs took 15 and 16 s.

| Seconds, for 2 s of `drift` on 16 threads or 0.5 s on 4 | Yield | Spin for 0.5 ms, then sleep |
|---|---|---|
| 16 threads at raised priority | 1.41, 1.50 | 1.44, 1.41 |
| 16 threads beside some idle-class builds | 1.73, 2.78 | 1.71, 1.71 |
| The same with about 100 runnable tasks, of both classes | 4.71, 1.91, 2.17, 2.94, 2.57, 2.33 | 2.38, 2.56, 4.20, 2.40, 2.78, 2.93 |
| 4 threads on 4 cores | 0.80 | 0.70 |
| Two such rehearsals on the same 4 cores | 1.43 | 1.63 |
| One, beside two busy loops of its own priority | 1.11 | 1.26 |

Spinning costs about 14% when equals compete for the cores, and is the steadier beside background work. With far more tasks
than cores neither is better. Spinning for 30 µs before yielding was no better than yielding, beside background work.

## How many threads

Seconds for 2 s of `drift`, one run each. The default became one thread for each 128 ToRs, up to four more than the hosts.

| ToRs | 1 | 2 | 4 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|---|
| 128 | 0.32 | 0.39 | 0.35 | 0.30 | 0.31 | | | |
| 512 | 0.65 | 0.63 | 0.49 | 0.47 | 0.49 | | | |
| 2,048 | | | 1.46 | 1.01 | 1.02 | 1.18 | | |
| 4,096 | | | | 1.86 | 1.97 | 1.71 | 1.59 | 1.60 |

## The barrier is not the cost

The guess, once more, was that letting roles run ahead of each other would pay. Replaying the recorded job times with each
role waiting only for the roles that can send to it gave 2.26 s against 2.35 s, so it was not built. A report really does
pass from host to collector to leader to switch, one window each. What remains is that chain: hosts are the longest job
for about two fifths of the windows' time, and the two collectors and the replicas for nearly a quarter each.
