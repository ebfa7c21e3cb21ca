# Timing control alone

## The problem

At 16,384 ToRs, no live run could be scored: hosts fell seconds behind their emulated traffic. On 500 machines, three quarters of a resting host's messages were emulated heartbeats. A real deployment has none of that load, so the limits that were found were the emulator's.

## Options

| Option | Outcome |
|---|---|
| Keep every process, and have the emulator drop its batches | Not built. It keeps 48 idle switches and all their heartbeats, and switching the emulator off alone had earlier left `squeeze` at 25 to 27 ms |
| Real ToR agents, each with an outside program that plays its counters | Works for tens of boxes, but needs a process and a socket for each ToR, and gives no record to score |
| **The layout for real ToRs, with hosts that play counters and switches that emulate only optics** | Chosen. The agents, sessions and leases are those of a real deployment, and the recorder and the score work unchanged |

## Choices

- **The feeder sends only edges.** Steps cost work for every pair that is sending, in every frame period, and only queues need them. A test holds the edges equal to those of the full player.
- **One thread for a host.** Batches come 100 ms early and many at once, so the agent gets a turn after every thousand edges.
- **The ledgers stay empty.** Counting the bytes as delivered, or as dropped, would claim something. Hosts still acknowledge them to the feeder, so a record is incomplete unless the whole trace was played.
- **A row with no duration is refused.** Its counters would show how fast the fabric carries it, and guessing a rate would time another workload.
- **The leader plans as for real ToRs,** with no relays over circuits and no trials. So its figures are not quite comparable with those of a run that emulates traffic.

## Measured

On 14 network namespaces of one overloaded machine, one run of `drift` at 64 ToRs had a p50 / p99 of 46 / 168 ms with 0.8.0's emulation, 20 / 54 with control alone, and 12 / 28 with the bare loop.
That shows the load that emulation adds, and no more.

## At full size

`f1dc94f4`, on an otherwise idle virtual machine with 32 AMD EPYC cores. `run --control-only` played 2 s of `trace generate drift` on the default fabric, and the figures are its own. Every need was met: 153,000 a run at 4,096 ToRs, and 614,000 at 16,384.

| ToRs | Seed | p50, ms | p99 | p99.9 | Longest | Cores: replicas, hosts, switches, collectors |
|---|---|---|---|---|---|---|
| 4,096 | 7150 | 11.28 | 13.24 | 14.80 | 22.75 | 4.13, 2.49, 2.71, 0.32 |
| | 7151 | 11.26 | 11.98 | 13.01 | 23.21 | 4.05, 2.45, 2.68, 0.30 |
| | 7152 | 11.28 | 12.06 | 14.53 | 21.63 | 4.08, 2.33, 2.60, 0.28 |
| 16,384 | 7150 | 12.45 | 30.15 | 37.23 | 51.94 | 6.77, 6.18, 3.68, 0.94 |
| | 7151 | 11.76 | 15.80 | 24.22 | 30.08 | 7.14, 5.96, 3.60, 0.91 |
| | 7152 | 11.81 | 16.49 | 23.70 | 29.52 | 7.16, 5.95, 3.63, 0.91 |

The run that took 30 ms said that the hypervisor had taken 12% of its time, and that writes to the log were slow. The other two also miss the aim of 14 ms, and take 1.32 and 1.37 times as long as at 4,096 ToRs, where the aim is 1.25. Bursts were not timed.
