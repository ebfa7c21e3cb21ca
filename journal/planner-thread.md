# A thread for the planner

## Problem

With the planner made cheaper, a timeline of one `shift` showed stages that were ready and not committed. The leader did
everything in turns: take rows, plan, append, read acknowledgements, command the switches. An acknowledgement that came
during a plan waited for its end, so in a burst the commit step took 4.7 ms, against 0.9 at other times.

## Options

Live at 4,096 ToRs on Zen 3, p99 in ms.

| Design | `shift` | `squeeze` |
|---|---|---|
| The whole state machine moves off the sockets' thread while its turns are long | 27 to 28 | 27 to 28 |
| Only the planner moves, and always; Raft stays with the sockets | 24.6 to 25.2 | 23 to 26 |
| **The same, and the thread spins for 1 ms after a stage; stages of one size** | 24.1 to 24.3, once 27.9 | 21 to 23 |

Commit in a shift fell to 2.0 ms. The thread hides behind the `Planner` interface: `plan()` asks for a stage and a later
call returns it. So the controller is still a state machine without threads, and rehearsal runs the same planner directly.

Smaller stages had lost when they shared a thread with Raft, and a backlog was given stages three times the size. Now they
win, as the first circuits of a burst leave sooner, and that rule went.

Sharding by spines was not built. A pair can use any spine, so shards must either split each pair's demand beforehand, which
loses matching quality, or hand over what they cannot place. And a whole shift is now 2 to 5 ms of planning in a wait of 24.

## The commit in a burst

The commit still took 2.7 ms in a burst of `squeeze`, against 0.8 otherwise. I had put the tail down to needs that must break
a busy circuit; sorting the needs by kind showed that it was the bursts, nearly all of it. A log of every Raft message then
showed two things. The planner had finished the burst at 2.6 ms, and its last stage was proposed at 6.1, because the leader
took one stage in each turn. And its turns were 450 µs apart: the kernel puts a process that is woken through a Unix socket on
the waker's core, so each follower in turn pushed the leader off its own.

| Zen 3, runs with under 2% of the time taken by the hypervisor | `shift` p99 | `squeeze` p99 |
|---|---|---|
| Before | 26.1, 29.0, 29.8 | 21.2, 23.9, 21.6 |
| Every ready stage is proposed in one turn | 26.7, 24.8, 27.8 | 26.0 |
| And each replica's loop, and the planner, has a core to itself | 22.4, 21.2, 21.8 | 21.9, 21.9, 22.4, 22.4 |
| And each replica's disk thread shares its loop's core | | 23.4, 22.3 |
| The third row, with feeders on the replicas' cores only | | 23.2, 21.8 |
| **The third row, with feeders on the replicas' and the switches' cores** | | 20.9, 20.6, 20.9 |

The planner took the core that had been left spare for the feeders, which is why they needed another place. Pinning had been
tried before, while stages still left one at a time, and had gained nothing.

What remains of a `squeeze` burst there, until nine tenths of its circuits have passed each point: the hosts know at 1.4 ms,
the leader at 2.8, the plan is made at 5.6, committed at 7.4, and confirmed 10 ms after 9.0.

## Why it spins

Rows cost twice as much live as in the benchmark. A thread that sleeps between batches wakes on any free core, with the
planner's several MiB in another core's cache. Spinning for two batches took the intake of a burst from 1.65 to 0.85 ms. It costs
most of a core on the leader, so it is off below four cores, and backs off when it finds that it was preempted.

## What failed

- Pinning the thread without spinning, and giving the replicas more cores: no gain.
- Filling every idle core with a spinner of the idle class, to spare the virtual machine its wake-ups: `drift` p99 20 to 22 ms,
  against 16.5 to 17.3.
- `batch_us` of 300 or 750, and huge pages once more: no gain.
- `O_DIRECT` for the log saved 40 µs a sync and was not worth its rules. Writing a new log file in pieces of 8 KiB was: the
  page cache had given it large folios, so each small append was synced as a large one. A sync's CPU time fell from 127 to 83 µs.

## A bug that it exposed

A stage can now exist that the controller has not seen. A pause was reported `done` once its own entry had committed, so
circuits could move after it. The same had been possible before, for stages appended but not yet committed. A pause, and
a pin, are now done only when every stage planned before them has committed.
