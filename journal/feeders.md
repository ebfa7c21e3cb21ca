# Feeding a live cluster

This page measures the feeders of 0.3.0. They now send at each [read of the counters](counter-reads.md).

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

## When rates keep changing

`noisy` has 3.5 million rows a second. It once left 2,176 needs unmet on a quiet Zen 3, and 58,000 or more in each of six runs
with a tenth of the machine's time taken. I had put that down to the hosts. A profile by thread showed them 40% busy on a Zen 5,
and each of the four threads that make batches 55% busy. On a processor half as fast those are full, the trace is offered late,
and a need that is scored from the trace's own times can never be met.

| Change | Result | Kept |
|---|---|---|
| A search for the pair that does not branch on keys | That search: 697 to 385 samples | Yes |
| A making thread for each host; the sending threads stay shared | With the row above, six runs on the Zen 3, with up to a fifth of the time taken: p99 19.0, 23.4, 23.0, 38.7, 26.8, 22.8 ms, and 3 needs unmet in all | Yes |
| A pair that swung in the last 20 ms cuts no step, unless its rate doubles or halves | A rehearsal's processor time 8.6 to 7.3 s. Rehearsed p99 13.2 to 13.8 ms, with `ramps` and `bursts` no worse. Live on a quiet Zen 3, with the rows above: 15.4 to 17.0 ms against 17.3 to 18.8 | Yes |
