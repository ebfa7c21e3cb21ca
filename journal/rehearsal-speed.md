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

## Where 0.5.0 stands

The aim was 0.3 s for a second of `drift` at 4,096 ToRs. It is missed. Every job of a one-thread run was timed with the cycle counter, on a
loaded machine that ran about half as fast as the one above. *Longest* sums the longest job of each window, which no number of threads can beat.

| Seconds for one virtual second | Work, before | Longest, before | Work, after | Longest, after |
|---|---|---|---|---|
| Leader | 0.87 | 0.58 | 0.79 | 0.51 |
| Other replicas | 0.56 | 0.26 | 0.55 | 0.27 |
| Collectors | 0.39 | 0.08 | 0.38 | 0.09 |
| Switches | 1.13 | 0.01 | 1.03 | 0.03 |
| Hosts | 5.25 | 0.77 | 4.19 | 0.55 |
| Feeders and the runner | 0.99 | 0.26 | 0.65 | 0.13 |
| All | 9.2 | 1.96 | 7.6 | 1.59 |

| Change | By itself |
|---|---|
| The runner runs beside the nodes, except when it starts the trace, injects a fault or waits for the drain | Its 0.11 leaves the serial path, and it no longer splits a tenth of the windows |
| The allocator keeps freed pages | A sixth fewer page faults, and 0.2 of 24 core-seconds. Zeroing pages was 7% of a short run's profile, but most of that is the first touch |
| Each role waits only for the roles that can send to it | Replayed from the job times: 1.51 against 1.85. Not built, for the third time |

The rest of the difference is the new hosts and planner. The leader's own work, 0.8, is above the aim, so no change to the simulator alone can reach it.
Live, a replica's forecaster and a host's emulator have threads of their own, and here they run inside their nodes' turns; the other replicas' turns come in lumps of
500 µs. The next step is to let the simulator run such helpers in the background, and join them at a fixed virtual time a few hops later. That keeps the result independent of the threads.

## The recorder in a live run

On `squeeze` at 4,096 ToRs, the recorder's own code was under 1% of the samples, and scoring another 1% after the run. The cost was elsewhere:

| What | Before | After |
|---|---|---|
| Polls a second, each of which wakes two processes | 4,350, of which 3,200 to switches | 1,790: a switch is polled every 100 ms while the trace plays |
| Circuits that a host lists | All of them, up to 4,096, each second | Once for each boot, or after lost events |
| Events in one reply, to a near recorder | 8,192 | 1,024 |

These are counts. The machine was too busy to show their effect on p99 by itself.

## Light windows

A day with a flow every 2 s, at 4,096 ToRs, spent four fifths of its samples spinning: a window held about 25 µs of work for 20 threads. The simulator now
times one window in 127 on a single thread, and stays there while they take under 80 µs. At 40 µs a loaded machine still kept sharing. The gain at 80 µs
was not timed. One thread takes 24 core-seconds for that day on a loaded machine, and 3.3 at 64 ToRs, where it took 5.9.

With flows of 10 MB among them, the day is played in full, since one of them gets a circuit. Probably it falls across two reads of the counters.
