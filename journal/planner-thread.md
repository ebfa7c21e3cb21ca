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
