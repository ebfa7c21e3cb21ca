# The parallel simulator

## The problem

A rehearsal of the default fabric runs 104 state machines, and should keep up with real time on 16 threads while giving
the same bytes on one. A hop is 100 µs, so threads that wait for each other every hop do so 10,000 times a virtual second,
on machines that may be busy with other work.

All timings are of `rehearse` on 1 s of `drift` at 4,096 ToRs unless they say otherwise, start-up and scoring included
(about 0.5 s). They were taken on a 32-core virtual machine that other builds and tests kept at a load of 50 to 500, with
the rehearsal at raised priority. One-thread times varied from 8.6 to 12.8 s with that load, so only figures from one
table compare.

## What makes it repeatable

Windows of one hop, run conservatively: no rollback, as the roles cannot be copied cheaply. Each node takes its input in
order of arrival time, sender and the sender's count, so neither the threads nor where the windows fall can show. A test
runs one system with windows cut every 63 µs and gets the same digest.

The director must see all feeders at one instant and kill nodes at exact times. Running it beside the others would have
made its faults up to a hop late and its view depend on the windows. So its events cut the window, and it runs alone.
That costs about 0.24 s a virtual second, all serial.

Timers round up to a microsecond, the unit of `schedule.jsonl`. With that, recorded schedules reproduced their circuits
and byte counts at the first attempt, on all ten pairs of workload and policy tried.

## How to share a window among threads

Two runs of each, interleaved, 16 threads.

| Design | Wall, s | CPU, s |
|---|---|---|
| Fixed shares, `std::barrier` twice a window | 12.3, 12.5 | 36, 37 |
| oneTBB `parallel_for` over shares, affinity partitioner | 4.5, 4.8 | 28, 33 |
| oneTBB `parallel_for` over the nodes that are due | 3.7, 3.6 | 26, 27 |
| Fixed shares, a spinning barrier | 3.6, 2.7 | 53, 40 |
| Claimed shares, spinning for 30 µs before yielding | 3.0, 2.5 | 30, 27 |
| **Claimed shares, yielding** (`Crew`) | 2.7, 2.6 | 25, 24 |

In `Crew` each thread has its usual nodes, others may claim them, and a window ends when its jobs are done and not when
every thread has checked in. It is 80 lines against one library call, and was kept for the quarter that it saves over
oneTBB. `std::barrier` was slower than one thread.

With no raised priority and a load of 350 to 570, one run each: `Crew` 14.4 s, `std::barrier` 14.8 s, oneTBB 5.8 s. So
with far more threads than cores `Crew` falls to about the speed of one thread, and oneTBB did better, if one run on so
unsteady a machine says anything.

## The first version missed the target

| Trace | Threads | Wall, s | Peak memory, MB |
|---|---|---|---|
| 1 s | 1 | 11.2 | 264 |
| 1 s | 16 | 2.9 | 341 |
| 10 s | 16 | 23.2 | 533 |

That is 2.3 times slower than real time. The guess had been that barriers would be the limit. They are not. Timing every
job of a one-thread run gave 10.4 s of work in all, which is 0.65 s a thread, but the longest job of each window adds up
to 1.84 s. A host averages about 40 µs a window, in lumps of 100 to 300 µs. The hosts are staggered on purpose, which
suits a live cluster, so nearly every window holds some host's lump. The leader's stages are lumps of 100 to 250 µs too.
The least loaded run gave 7.6 s of work and a longest path of 1.2 s.

Dropping the barrier was weighed by replaying those job times with each node waiting only for the roles that can send to
it, on unlimited cores. That gave 1.41 s against 1.84 s: still short of the target, and at the price of telling the
simulator who may talk to whom. It was not built. What would help is smaller lumps in the roles, and less work in the
director. [Cutting the cost](cpu-cost.md) tells how far that went, and [Rehearsing faster than real time](rehearsal-speed.md)
how the target was met, and why the threads now spin.

## Smaller things

- Messages move as values, but each is encoded once for the digest. Leaving that out gave 2.3 and 2.5 s against 2.7 and
  2.6 s. It stays, since a hash of sizes and times alone would miss a wrong field.
- A message is allocated by one thread and freed by another. Preloading mimalloc took a 2 s trace from 5.8 to 4.9 s, and
  the program now links it.
