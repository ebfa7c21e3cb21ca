# Cutting the cost of the data plane

## The problem

Live at 4,096 ToRs, the ToR hosts took 8.9 of 32 cores on `drift` and the feeders 3, and the control loop queued behind
them. A rehearsal of 5 s took 7.7 s on 16 threads. The profile was flat: no function had more than 6%, and the hot
instructions in those that were examined were nearly all loads that missed the cache. Half of a live host's time was
in the kernel, most of that in waking other processes.

All figures here were taken on a virtual machine that other work kept at a load of 50 to 230. Runs of similar builds
differed by a factor of two from one core to the next, which at first made some changes look far better than they were.
So builds were compared by running them **at the same time on the same core**, on two cores, for 1 s of `drift` on
one thread. Live figures are single runs, and only their cores and message counts mean much.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Link-time optimisation | 9.65 to 9.59 and 12.36 to 12.26 CPU seconds | No |
| Huge pages in rehearsal | 11.5 to 10.0 and 13.3 to 11.1 CPU seconds. On 16 threads, no gain: 4.3 s without and 4.5 s with | Yes |
| Huge pages live | Hosts 8.1 to 7.9 cores. Clearing 200 MB of them took 0.7 s, so each would stall a node for some 7 ms | No |
| The meter takes a whole step in one pass, in place of a call and a search for each run | With the joining of steady runs, which it made needless, from 7.4% of a live host's samples to 3.0% | Yes |
| Prefetching the receivers' books for a whole message | `CapacityBook::admit` from 1.9% to 0.5% | Yes |
| Packing flat vectors through a local pointer | Encoding had been 6% of a rehearsal and 5% of the feeders, and left the top of both profiles | Yes |
| A radix heap for the ends of rows | Not measured alone. It takes thousands that end together in one scan | Yes |
| Frames ride with the handshake's messages | Messages a second: hosts 135,000 to 126,000, demand-aware switches 136,000 to 122,000 | Yes |
| Inlining two functions whose small results came back through memory | 89% of their samples were on that load, yet the whole gained under 0.5% | No |

Together, less the last row: 14.2 to 10.0 and 16.7 to 11.1 CPU seconds, which includes gains made in the planner in the
same hour. Live, the hosts went from 8.4 to 7.5 cores in neighbouring runs. The feeders did not gain: 2.3 to 2.2.

Steps of 10 ms for steady ToRs would have saved about a third of all steps. They were rejected on paper: a circuit
released under load loses the step in progress, and the feeder cannot know which ToRs are about to release one.

## When every hot spot moves at once

In `shift`, a feeder took 1.1 to 2.4 ms to work out the steps of one instant, and the host then settled 256 ToRs' queues
as it measured them. Two changes took both off the path.

- The host tells the meter of a whole batch first, in 0.2 to 0.5 ms, lets the report leave, and only then settles queues.
  Steps with flows cannot go ahead, since what a flow brings depends on what is sent.
- The feeder works 2 to 4 ms ahead and holds each batch until its steps have ended. That tells the host nothing early.

Half of the hosts' reports then left about 2 ms after the instant and the first after about 1 ms, on the loaded machine.

## The longest path of a rehearsal

Each window of the simulator lasts as long as its longest job. Seconds for 2 s of `drift` on 16 threads, in
neighbouring runs; both already had feeders that send on a common grid, so that all hosts work in the same window.

| | Before | With events logged on a spare thread, the prefetching and the packing |
|---|---|---|
| Windows in which a host was longest | 1.46 | 0.99 |
| A controller | 0.50 | 0.57 |
| A collector | 0.37 | 0.37 |
| A switch or a feeder | 0.32 | 0.16 |
| Handing out jobs and waiting | 0.66 | 0.39 |
| The director, alone | 0.49 | 0.12 |
| The rest: loading, booting, scoring | 0.79 | 0.66 |
| Whole command | 4.59 | 3.26 |

Real time on 16 threads was not reached: 10 s of `drift` took 14.6 s under that load. The hosts' work alone, spread
evenly, would be a quarter of real time. What remains is that hosts, collectors and the leader work in different
windows of each 0.5 ms and so add up, and about 1.2 s of mostly serial loading, booting and scoring for a 5 s trace.

## The hosts on `squeeze`, with two routes

`squeeze` at 4,096 ToRs takes 21 cores, of which the hosts have 10.3, and the aim is 15. This is one live run of 3 s at 1,024 ToRs, on a machine that other work kept full, by `perf`.

| Thread | Of the hosts' time | Of which |
|---|---|---|
| Emulator | 79% | Serving the ToRs' queues 37%, receivers' books 13%, encoding and checking messages 10%, the kernel 10%, routes 4%, allocation and copying 8% |
| Agent | 21% | The meter and reports 35%, the kernel 22%, circuits 6%, allocation and copying 9%, encoding 4% |

No function has over 3.4% of the emulator, and the agent's largest are the kernel's waking of threads and `DemandMeter::row`, at 2% and 1.6% of a host. There is no encryption, as processes on one machine share memory.

**Nothing was changed, and the aim is missed.** The whole agent, with all of the emulator's messages and system calls, is under 4 of the 6 cores to be saved. The rest is the rate model, whose cost follows the number of its steps.
Fewer steps would make it less exact under just this load. The bare loop, which emulates no traffic, takes 11.8 cores by itself.
