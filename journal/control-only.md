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
That shows the load that emulation adds, and no more. The size for which this was built has yet to be timed on a quiet machine.
