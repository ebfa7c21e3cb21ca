# gNMI at full size: beats, caches and cores

**Problem.** With [gRPC on the loop](grpc-on-the-loop.md), 256 devices at 4,096 ToRs still missed every target: a p99 of 20 ms for two-way `drift`, and 15, 33 and 33 ms for `drift`, `squeeze` and `shift` with `--control-only`.
They are still missed. This entry has what was tried, what it gained, and what stands in the way.

**Method.** `run --gnmi` on 16 duplex spines of 16 devices, with 3 s of two-way traffic, on 32 AMD EPYC virtual cores that ran nothing else. Each figure is one run unless three are given, and the same setting varied by 2 or 3 ms between seeds.
The devices' `timeout_ms` was 1,000, to start sooner. Processor time of the devices is that of the busiest two seconds. The switches are in [a patch](paths/gnmi-beats-and-cores.patch).

## First sweep: the code as it was

`drift`, `--control-only`. From the second row on, the audit was turned off, to see the rest.

| | p50 / p99, ms | Dark step, p99 | Cores of agents; devices |
|---|---|---|---|
| As it was | 18.5 / 34.8 | 26.7 | 10.5; 9.1 |
| No audit | 18.6 / 30.3 | 23.4 | 10.5; 9.0 |
| All of an agent's Sets on a beat of 2 ms | 16.0 / 24.4 | 20.7 | 9.1; 7.8 |
| No beat; the devices keep off the replicas' cores | 16.3 / 28.8 | 24.6 | 9.6; 8.8 |
| The agents share all those cores too | 19.3 / 35.1 | 28.9 | 9.8; 8.4 |
| That, with a beat of 1; 2 ms | 18.2 / 34.0; 18.3 / 33.3 | 27.5; 26.9 | 9.8; 8.0 and 9.6; 7.3 |
| That, and disconnections wait 6 ms | 18.3 / 35.1 | 29.8 | 9.7; 8.2 |
| That, and both loops nap between turns | 19.1 / 34.3 | 27.6 | 9.2; 8.1 |
| No gNMI | 11.2 / 12.0 | 10.2 | 3.1; 0 |

So the audit cost 4 ms, since all 16 devices of a spine were read at once, and a beat gained 6. The guess that devices took the leader's cores was right: keeping them off cut its queue and planning from 4.5 ms each to under 1.
But they then crowded the agents. `shift` took 72 to 89 ms under every setting, against 20 with no gNMI, and `squeeze` 56 to 60, against 19.

## What was built

| Change | By itself |
|---|---|
| A busy device's Sets keep to a beat of 125 µs for each device of the agent. An idle device, and a Set of 32 ports, wait for nothing | `drift` 29.0 to 23.9 ms, and 19.3 cores to 16.7. `shift` 67.8 to 67.1 |
| Each device's audit and probes begin 53 ms before the last one's | Not timed apart. With it and the next row, the audit no longer shows: 29.0 ms, against 34.8 with it and 30.3 without |
| A port's entry has 96 bytes, not 168, like devices share a codec, a driver with no news is not polled, and the device parses a shared branch once | Not timed apart. Agents took 10.2 cores on `drift`, from 10.5, and 2.9 on `shift`, from 3.2. The devices gained nothing that shows |
| The devices keep off the replicas' cores, and the hosts' agents off the switches' | `squeeze` 63.8 to 54.4 ms, but `drift` 23.9 to 25.2, and 31.8 to 34.1 with traffic. It was kept for the bursts |

I had expected a third from the third row, since the profile's largest entries were cache misses in those tables. They shrank, and the profile stayed as flat as before.

| Tried, and left out | `drift` p99, ms, against 24.4 |
|---|---|
| A beat of 1; 3.3 ms | 26.7; 26.6 |
| Prepared moves and disconnections wait for another Set | 26.2 |
| The devices nap 250 µs; both ends nap 500 µs | 26.2; 25.8 |
| The devices on the eight cores of the pool; each on its agent's core | 28.3; 42.9 |
| [Huge pages](paths/switch-huge-pages.patch) for agents and devices | No change in any workload: 28.9 with, 26.3 without |
| Only the first of a circuit's two cross-connects is blocked while it is prepared | No change. `shift` took 58 against 67, which is within the spread of its seeds. It needs a change to `spec/fibres.pml` |

## The result

| | p99 in ms, three seeds | Before | Target | With TLS | No gNMI | Cores of agents; devices; the rest |
|---|---|---|---|---|---|---|
| `drift` | 32.4, 33.9, 38.3 | 41.3 | 20 | 66.6 | 12.3 | 8.4; 6.2; 12.1 |
| `drift`, `--control-only` | 26.2, 26.4, 28.9 | 34.8 | 15 | 38.5 | 12.7 | 8.5; 6.8; 8.2 |
| `squeeze`, likewise | 52.0, 52.9, 55.1 | 59.7, with no audit | 33 | 76.3 | 21.9 | 9.4; 7.2; 9.0 |
| `shift`, likewise | 59.4, 61.6, 67.1 | 76.3, with no audit | 33 | 98.0 | 22.0 | 2.6; 1.6; 3.8 |

"Before" is the first sweep, on another seed. `squeeze` left 0, 2 and 2 needs unmet, and 121 with TLS, and the others none. TLS added 0.6 to 1.1 cores for the agents and 1.0 to 1.4 for the devices.
These runs had huge pages, which were then taken out, and came before [slow devices were used last](slow-devices.md).

## What stands in the way

- **`drift`: the machine.** 24 to 27 of its 32 virtual cores are busy, and the busiest agent's core is three quarters full. gNMI adds 12 cores for about 85,000 moves a second. A duplex link's four cross-connects go to four devices, so
  even on the beat a Set holds about two. The dark step's median is 15 ms, and a need waits for the slowest of four such devices. A longer beat trades queueing for waiting, and 2 ms was the best of three.
  Real devices would take their 7 cores off this machine. That has not been run.
- **Bursts: the entries.** A move is up to eight entries and fourteen rows of state. On one spine on a loaded machine, that came to about 25 µs in the agent and 12 in the device. No function has 6% of either.
  A `shift` has 24,500 moves, so nearly a core-second, or over 30 ms of the whole machine. Only fewer entries would help much, and blocking one cross-connect in two would save about a fifth.
- **The leader adds to a late burst.** A device that is 20 ms late counts as silent, and its moves are made again elsewhere: 1.04 to 1.14 moves a need on `shift`, and 1.38 with TLS.
  With `stuck_after_ms = 100`, the same trace took 58.6 ms and 1.02 moves, against 67.1 and 1.14. The agent cannot yet tell its own backlog from a device's.

## A second look, on other processors

The targets are still missed, and nothing here went into the product. These runs were on 32 Intel Xeon virtual cores, at raised priority, **beside other work with a load of 40 to 250**. So processor time and medians count, and p99 hardly does.
Each is one run of seed 1, by the run's own score.

The same code costs far less there: 5.3 cores of agents and 3.5 of devices on `drift`, against 8.5 and 6.8, with the busiest agent about half full. So the beat might cost more time than it saves.

| `drift`, `--control-only` | Dark step p50, ms | Whole p50; p99 | Cores of agents; devices |
|---|---|---|---|
| As it is, three runs | 12.2, 12.5, 12.2 | 14.2, 15.5, 14.2; 31, 44, 94 | 5.2 to 5.5; 3.4 to 3.6 |
| No beat, two runs | 12.2, 12.4 | 16.0, 15.2; 24, 28 | 6.9, 5.4; 5.3, 3.7 |
| [A beat only while the agent uses over half a core](paths/next-devices-beat-by-load.patch), two runs | 12.2, 12.4 | 16.4, 15.1; 34, 37 | 6.3, 5.9; 4.8, 3.9 |
| That, and devices never hold back news of dark ports | 12.5 | 18.4; 108 | 6.2; 4.6 |
| No prepares, so no Set that only unblocks | 12.0 | 14.3; 21 | 5.1; 3.4 |

- **Neither the beat nor prepares are what stands in the way of the median.** Without the beat, the dark step is as long, for up to three more cores. I had expected prepares to be a third of the entries' cost, and they are 2% of the processor time.
  The lower p99s without either are within this machine's noise, and need a quiet one.
- **The profile is still flat.** Of the whole run's time, the kernel has 30% and libnghttp2, protobuf and the JSON parser 7% together. No function of the driver or the device has 1%.
- **A burst is bound by each agent's one thread.** On `shift` the agents took 2.1 to 2.4 cores, which over about ten bursts is some 45 ms for each agent and burst, against a target of 33 ms for the whole retarget.
  The dark step's p99 was 39 to 43 ms with prepares or without, and the whole 62 to 72. An agent would have to drive its devices from several threads, on cores that this machine does not have, or halve its work for each entry. Neither was tried.

`run --gnmi --tcp` now uses TLS to the devices, so that no patch is needed to time it. It has not been timed at full size.

## A quarter of the devices lose power

64 of 256 devices were killed together at 1.5 s, and started at 2.5 s, under two-way `drift` at its full pace with emulated traffic. One run each, on that loaded machine.

| ToRs | Dark-link packets | Bytes dropped, all as `switch_down` | Circuits lit before; during; a second after | Needs never met |
|---|---|---|---|---|
| 512, for 9 s | 0 | 0.002% | 3,015; 2,509; 3,097 | 0.4% |
| 4,096, for 4 s | 0 | 0.009% | 28,002; 20,278; 26,980 | 2.2% |
