# What a move costs at the switch

## The problem

In 0.4.0 a demand-aware switch spent 9.6 µs of its own on a move, messages and frames included, against about 0.1 for the table updates. A `shift` gives
each of the 16 switches 1,500 moves at once, and every pass over them is on a need's path.

I expected the heap of timers and the number of passes to be the cost. A profile showed mostly cache misses: a move touches about
fifteen lines in seven tables, a switch's tables take about 1 MB, and other processes have had the core since its last batch.

## The work on a batch

`build/switch_bench` plays 16 switches in turn, without sockets, and every move evicts. Nanoseconds a move until the phase's messages can be written, in
batches of 1,500; the middle of three runs in turn, on a loaded 32-core AMD EPYC virtual machine.

| | Prepare | Release | Command | Confirm | On the path | In all |
|---|---|---|---|---|---|---|
| Before | 259 | 188 | 347 | 442 | 1,236 | 1,236 |
| After | 111 | 49 | 148 | 95 | 403 | 509 |

In batches of 32 the path fell from about 1,170 to 640. So a `shift` now waits about 0.6 ms for a switch's own work, from 1.9. That is still four times the estimated least.

Three changes went in together, and I did not time them apart. Their shares come from the profile before, and from the last two columns.

| Change | Share |
|---|---|
| One timer entry for all ports that are due together (`PortTimers`), for the optics, the lock time, recalls and prepares | The heap and the queues were 20% of the profile |
| Each pass asks for a port's lines twelve ports ahead, and a port's state no longer straddles two | The rest |
| The audit, the status and the search for the next timer come after the write | About 100 ns a move leaves the path |

I kept the passes. Fusing the agent with the optics would save about two lines a move, and real devices need the driver between them.

The host does the same: `CircuitTable` tells the driver and answers, and the meter and the event log hear afterwards. I did not time that by itself.

## Messages

Live, over half of a switch's time is in the kernel, so the count of messages matters more than the work. `squeeze` at 4,096 ToRs, 16 hosts, 3 s, two runs of each in turn on a
noisy machine. Cores:

| | Demand-aware | Rotor and static | The feeder, as a gauge of the noise |
|---|---|---|---|
| Frames apart from control | 4.55, 4.55 | 1.44, 1.57 | 1.16, 1.28 |
| **And circuits' frames every third period** | 4.01, 4.11 | 1.14, 1.48 | 0.98, 1.25 |
| And static and rotor spines that sleep | 4.49, 4.03 | 1.40, 1.37 | 1.29, 1.22 |

p99 was 22 to 30 ms in all six, and followed the noise.

**Every third period: kept.** A steady circuit's frame already covered three periods, so two messages in three carried only odds and ends. It removes about
34,000 messages a second. It applies only where a receiver's servers keep up, since otherwise their timing matters.

**Sleeping spines: not kept** (`paths/sleeping-spines.patch`). A frame waits for its spine's turn anyway, so the process slept until then and read
all its sockets at once. I expected half of those 1.4 cores back. Against the gauge it gave about 5%, which is within the noise, and it delayed probes by up to 15 ms a hop and needed a guard against
full sockets. Probably the reads and writes, on cold caches, cost more than the waking.

**What is left.** Demand-aware switches take 4 cores on `squeeze`, where 0.4.0's slower planner gave them far fewer stages. A stage wakes each switch for its prepare, its command, each host's release and each batch that comes
out of the dark, and sends a message to most hosts twice. In a profile on a crowded machine, 37% of their time was switching tasks and waking peers, and no function of the agent was over 2%. Fewer stages, or fewer hosts, would cut
that; nothing inside the switch will. Rounding confirmations to a grid would merge few, as stages are 500 µs apart, and would add to every need.
