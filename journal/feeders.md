# Feeding a live cluster

## The problem

A feeder tells its host of arrivals every 0.5 ms, so its lateness is part of every retarget time, and its CPU is taken from
the loop that is being measured. With one thread for each of 16 hosts, the feeders took 1.5 cores on `drift` at 4,096 ToRs
and the recorder 0.2. Over half of the feeders' samples were in sleeping, waking and sending. A third were in working
batches out, 2 ms at a time, each time on a core whose cache some other process had just used.

All figures are from single runs on a 32-core virtual machine that other builds shared. Lateness is from the end of a
batch's last step until the host has it, so it includes the wait for the batch's turn and for a busy host.

## Making batches ahead

Batches depend only on the trace. Making all of them before the run would need about 200 MB for each second, so they
are made 20 ms at a time, four such stretches ahead, on a thread that nothing waits for. A rehearsal makes the same
stretches without the thread. All hosts' stretches end together, so that there they fall in one window.

## How many hosts to a thread

| | Cores, with the recorder | Lateness on `drift`, median, µs |
|---|---|---|
| Before | 1.66 | 161 |
| Made ahead, 1 host to a thread | 1.57 | 154 |
| 2 hosts | 1.33 | 169 |
| **4 hosts** | 1.15 | 191 |

The guess had been that warm caches would be most of the gain. They were little of it: the batches now cross from one core
to another instead. The gain is in fewer wakings. The 30 µs did not show in p50 or p99 retarget time, which vary by more.
What is left is mostly `send()` waking a host, at 8 µs a time, and copying 250 MB a second.

## When 24,000 rows start at once

Timed from when such a batch is due until its thread has written to all its hosts, on `shift`, three runs each.

| | Median, µs | 90th percentile, µs |
|---|---|---|
| Any core | 124 to 143 | 522 to 705 |
| Any core, with a time slice of 100 µs in place of 300 | 116 to 127 | 599 to 696 |
| Any but the hosts' cores | 113 to 122 | 197 to 246 |
| **The spare core and the demand-aware switches'** | 101 to 126 | 240 to 244 |

A thread for each host had the same tail (568 µs), so it was not the sharing. A feeder tends to run on the core of a host
that it wakes, and that host then has a millisecond of work. The last row also keeps clear of the leader and the
collectors, which are next on the path.

The spare core later went to the planner, and the feeders [took a share of the replicas'](planner-thread.md#the-commit-in-a-burst).
