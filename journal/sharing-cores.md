# Keeping bulk work off the agents' cores

## The problem

With [rings](rings.md), `squeeze` took 16.0 ms at p99 against a bare loop's 14.6, and 18.7 cores against a target of 13. Beside six busy programs it took 30.7, 18.0 and 23.3, and the target is 20.
One step stood out. From a switch's confirmation until the ToR could send took 2.1 ms at p99, where `drift` takes 0.8.

Every thread wrote its turns to a file. Agents that should look for input every 250 µs had gaps of 1 ms at p99, and switches had turns of 0.7 ms that did next to nothing. A profile by thread gave these cores, on a run that took about 16:

| Threads | Cores | Of which sleeping, and waking others |
|---|---|---|
| Hosts' emulators | 3.8 | 0.4 |
| Demand-aware switches | 2.4 | 0.8 |
| ToR agents | 2.2 | 0.8 |
| Other switches, with the link model's loop | 1.7 | |
| Replicas' loops | 1.6 | 0.5 |
| Feeders, logs and the link model's solver | 1.6 | 0.4 |
| The planner, half of it waiting on its core | 0.8 | |
| Collectors; forecasters | 0.6 each | |

A sleep on a timer costs about 10 µs here, and waking another process about 25. No function of ours has 1% of the whole. The work that no retarget waits for added up to 8 cores, and its pool had 8.
So those threads found their home crowded, left it as [designed](crowded-cores.md), and ran on the agents' cores.

## Options

4,096 ToRs on 32 cores that ran nothing else; 2 s traces, in random order. Each row differs in one way from a build with all of the rows marked "without". Five runs of `squeeze`; the steps are medians of their p99. The code is in [paths/sharing-cores.patch](paths/sharing-cores.patch).

| | p99 ms, median and range | `dark` | `confirm` | Cores | Kept |
|---|---|---|---|---|---|
| Before all of these | 16.6, 16.0 to 17.2 | 10.8 | 2.4 | 19.5 | |
| The build | 16.6, 15.5 to 17.8 | 11.3 | 2.4 | 19.0 | |
| Without: bulk loops look once a millisecond, and emulators lag by as much | 16.6, 15.6 to 18.0 | 11.4 | 2.4 | 19.0 | The first |
| Without: short naps through a burst, in place of polling | 16.2, 15.8 to 17.1 | 10.8 | 2.2 | 18.8 | See below |
| Without: ToR agents and the leader take them too | 17.1, 16.0 to 17.6 | 11.0 | 2.5 | 18.9 | No |
| Without: bulk threads never roam onto replicas' cores | 16.9, 15.7 to 17.2 | 10.7 | 1.8 | 18.9 | No: it sent them all to the agents |
| Bulk threads never roam | 16.3, 15.7 to 16.7 | 10.4 | 1.5 | 18.6 | No: other programs could starve them |
| **A pool of 10 cores, and 6 for the switches** | 16.2, 15.6 to 17.3 | 10.6 | 1.4 | 18.7 | Yes |
| Huge pages | 17.1, 16.2 to 17.3 | 11.0 | 2.5 | 19.0 | No |
| Replicas look every 250 µs | 17.0, 16.6 to 21.1 | 10.7 | 2.6 | 18.5 | No |

The p99 itself separates none of these. The steps do, as they rest on all needs and not on six bursts.

In an earlier series of three, bulk loops that look once a millisecond took 18.9, 18.8 and 17.9 cores, against 19.4, 18.7 and 18.6. Agents that look every 500 µs saved 0.5 of a core for 0.5 ms, and every 60 µs cost 2.5 cores and gained nothing.
A planner that sleeps at once saved 0.6 of the replicas' cores, for 0.3 ms or more. Replicas that always poll cost 3 cores, and took 0.9 ms off the commit's p99 but nothing off the whole.
Putting the busiest spines with the idlest showed no gain on eight cores: 16.8, 15.9 and 16.0, against 16.5, 16.7 and 15.7. It stays, as the six cores were measured with it.

An emulator also no longer wakes its agent for a read in which no counter changed. That was not timed alone. With the bulk loops' naps, it took `shift`, which is steady between bursts, from 9.3 cores to 7.8.

## Beside busy programs

A thread that polls must yield, since switches share cores, and I guessed that a busy program then keeps the core for a whole time slice. Naps of 50 µs spare the sender a wake-up just as well. Four runs each, with the pool of 10; p99 in ms.

| | Beside six busy programs | Alone |
|---|---|---|
| Poll and yield | 17.6, 18.2, 18.5, 22.0 | 15.4, 15.6, 15.8, 16.0 |
| Replicas poll without yielding | 16.8, 16.8, 17.6, 30.8 | |
| Neither poll nor nap | 17.2, 17.4, 17.6, 18.1 | |
| Naps | 16.9, 17.7, 17.7, 17.7 | |
| Polling, and a pool is judged over 50 ms, not 10 | 17.2, 17.3, 17.9, 21.7 | 15.6, 15.6, 15.8, 87.8 |
| **Naps, and 50 ms** | 17.1, 17.1, 17.6, 18.3 | 15.9, 15.9, 15.9, 20.6 |
| Those, and logs may use the replicas' cores | 17.2, 18.7, 19.1, 25.8 | |
| Neither poll nor nap, and 50 ms | 16.6, 17.6, 18.9, 19.1 | |

In one round of the last column the hypervisor withheld 70 core-seconds, against 1 or 2 in the others. The run of 87.8 left 23 needs unmet.

Every row that polls has a run over 21 ms beside busy programs, and the two that only nap have none over 18.3. So naps won, though they may cost 0.2 ms on a quiet machine. The longer look took `dark` from 11.2 to 10.5 at p99.

## What is left

- **1.2 to 2.8 ms over the bare loop on `squeeze`.** A burst takes the planner 3 to 4 ms: about 0.5 for each thousand rows, and 1.1 for the swaps. The bare loop is told only which pairs began and ended.
- **The planner's cost a need.** On `drift`, half of its instructions review and book whole rows, of which two or three pairs have changed. Halving it needs a board that takes changes. That was not built.
- **Five cores.** If sleeping were free, 15 would remain. At 8,192 ToRs the emulators cannot keep up with `squeeze`, and with 16 hosts up to 83,000 needs went unmet on 28.5 cores.
