# Wake-ups, page faults, and a burst in pieces

## The problem

At 4,096 ToRs a `shift` took 20 to 21 ms at p99, and `squeeze` took 20 cores. Counts for each thread showed three costs that no profile of our own functions had.

- **Page faults.** A ToR agent took about 350 in each burst, a switch 100, and the leader's loop over 1,000.
- **Wake-ups.** A write to a sleeping peer took 30 to 100 µs, and a switch makes eight in a row.
- **The planner stood idle** until a host had metered both reads of all its 512 ToRs, which took 1.5 to 2 ms live.

All figures are p99 in ms, from three runs in turn of one 2 s trace, on a 32-core virtual machine that ran nothing else. The two tables have different seeds.

## Each change by itself

| Each row adds to the one above | `shift` | `squeeze` | Cores on `squeeze` |
|---|---|---|---|
| Before | 21.3, 20.5, 20.3 | 20.8, 21.6, 18.4 | 20.1 |
| **The heap is touched at start, and kept** | 20.6, 18.7, 19.5 | | |
| In huge pages | 23.4, 19.1, 18.7 | 23.4, 24.6, 18.6 | 19.6 |
| **Busy ToR agents look for input every 250 µs** | 20.4, 19.5, 18.7 | 19.8, 19.2, 17.7 | 18.8 |
| **So do demand-aware switches** | | 17.8, 17.9, 17.8 | 18.2 |
| So do emulators and other spines; on `squeeze`, also collectors and replicas | 20.4, 19.5, 19.1 | 20.2, 17.5, 17.4 | 18.3 |

| With agents that look every 250 µs | `shift` | `squeeze` | `drift` |
|---|---|---|---|
| A burst in one report | 20.9, 19.6, 19.4 | | |
| And freed pages are kept | 20.3, 19.2, 21.3 | 18.8, 19.7, 18.3 | |
| And the heap is touched | 20.1, 19.7, 18.8 | | |
| In pieces of 512 changes, with pages kept | 21.2, 18.6, 18.8 | 17.8, 17.5, 18.1 | 12.8, 12.5, 12.3 |
| **In pieces, with the heap touched** | 17.9, 18.2, 18.0 | 17.7, 17.7, 17.8 | |
| Pieces of 1,024 | 18.4, 17.9, 19.0 | | |
| Huge pages | | 18.1, 17.4, 17.0 | |
| Switches look every 125 µs | | 17.2, 16.9, 17.3, for 0.7 more cores | 12.5, 12.6, 12.8 |
| Switches are woken | 17.5, 19.0, 18.5 | | 12.6, 12.8, 13.9 |
| All agents are woken | 18.1, 18.5, 18.5 | | 13.2, 12.9, 13.1 |

## Pieces

The hosts meter side by side, and the planner takes their rows one after another. So only the time of the first rows matters, as long as the rest keep ahead of the planner. A host now holds a burst's first read, and
meters both reads for about 64 ToRs at a time. In `meter_bench` the first rows are ready 0.12 ms after the second read, and the last after 0.83. Before, all were ready about 0.7 ms after it.
Live, `meter` and `report` together fell from about 2.2 ms to 0.6, and the wait for the planner grew by less.

I had meant to make each change cheaper instead. It still costs 100 ns, in a flat profile, and no longer matters. I also feared more moves, since the planner now places needs before it knows
which circuits have become idle. Moves a need stayed at 1.00 and 1.15.

## Looking on a timer

A loop whose input comes more often than every 250 µs sleeps on a timer alone, and then reads all that has come. It goes back to being woken after two empty looks. I expected to pay 125 µs a hop for the cores
saved, but `drift` got quicker: the senders' waits for each wake-up were longer than that. Polling had gained nothing earlier, probably because it also kept cores from other threads.

It applies only to a large cluster on one machine. Between machines the sender wakes nobody, and connections are paced.

## The heap

My guess was that the allocator gave pages back between bursts. It does, in the rotor switches, but keeping them gained nothing by itself. The faults that mattered were growth: the event logs, and the tables
for pairs not yet seen, grow for the first twenty bursts. So a node touches its expected heap before it starts, which is 12 to 28 MiB for each thread on a need's path. The planner's thread does not, as it starts at an election.
Huge pages stay off: their gain is within the noise.

## A lock between the agent and its emulator

Tracing the agents' system calls on a crowded machine showed five waits of 0.8 to 7.9 ms in 3 s. Each was for the lock on the list of counter reads, which the emulator held when it lost its core.
The lists between the two threads now have no lock. That was not timed by itself.

## How many hosts

| | 16 hosts | 12 | **8** | 6 |
|---|---|---|---|---|
| `shift`, 8,192 ToRs | 30.3, 35.4, 36.4 | 30.8, 28.6, 28.1 | 27.6, 25.3, 24.0 | |
| `drift`, 8,192 | 20.2, 20.7, 22.5; 24 cores | | 15.6, 17.0, 15.7; 20.5 cores | |
| `squeeze`, 4,096 | | | 20.5, 17.0, 16.6; 19.2 cores | 20.8, 18.5, 16.5; 18.3 cores |

Since a burst goes in pieces, a larger host no longer delays it, and each host costs about 0.45 of a core whatever it does. Six hosts were not tried on `shift` or beside busy programs, so eight stay.

With 8 hosts, another `shift` at 8,192 ToRs took 28.1, 24.2 and 34.5, of which 6 to 9 ms was the wait for the planner. The front gave up a blocked need after a quarter of a flight time, which can be before it has read
the row that frees the receiver. Keeping such needs for a whole flight time gave 25.1, 23.7 and 24.1. The target is about 20.

## What is left of the cores

`squeeze` takes about 19 cores, against a target of 14: hosts 7.3, half of it in their emulators, replicas 4.6, demand-aware switches 4.1, and the link model 0.7. About half of each agent's time is in the kernel, on timers and on
about two messages a move, and the rest is cache misses in a flat profile. A switch has news for a given host only about every 2 ms, so fewer and larger confirmations would need that long a wait. Rings in shared memory might save
2 cores, by my estimate; they were not built.
