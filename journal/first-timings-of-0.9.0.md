# The first timings of 0.9.0

Most of this version was tuned by processor time on a crowded machine. These runs ask what it gains in retarget time, all changes together.
They compare 0.8.0 (`f3cab7b4`) with `3ae8997c`, in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each pair of runs had a fresh seed, and a cell lists the three in order.

## The live loop

`heliostat run` on the default fabric of 4,096 ToRs, with emulated traffic. Traces last 3 s and come from a second generator, and `circuits.csv` is scored from outside. The bare loop took a turn after each quiet run. Every need was met.

| Trace | Program | p50, ms | p99, ms | The bare loop's p99 | Cores |
|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.34, 11.31, 11.35 | 12.24, 12.10, 12.29 | 12.17, 11.96, 12.08 | 16.9, 16.7, 16.6 |
| | Now | 11.31, 11.29, 11.32 | 12.20, 12.42, 12.56 | 12.07, 12.03, 12.12 | 17.3, 17.2, 17.0 |
| `squeeze` | 0.8.0 | 11.82, 11.76, 11.90 | 20.97, 19.46, 20.16 | 13.92, 13.80, 14.28 | 20.4, 20.3, 20.8 |
| | Now | 11.73, 11.69, 11.66 | 17.95, 17.48, 17.32 | 14.15, 14.50, 14.31 | 20.3, 20.4, 20.5 |
| `shift` | 0.8.0 | 16.04, 16.26, 16.44 | 19.80, 19.82, 22.02 | 16.31, 16.22, 16.61 | 8.5, 9.1, 9.5 |
| | Now | 14.37, 14.80, 14.66 | 17.50, 17.59, 17.58 | 15.72, 16.07, 16.22 | 8.6, 8.8, 8.5 |
| `squeeze`, beside six busy programs | 0.8.0 | 11.96, 12.09, 12.13 | 21.65, 21.75, 21.89 | | 19.3, 19.9, 19.9 |
| | Now | 12.08, 11.85, 11.84 | 20.60, 18.49, 18.67 | | 20.0, 19.7, 19.3 |

Added delay is the mean p99 of the three quiet traces, less the 10 ms of darkness. It fell from 7.67, 7.13 and 8.16 ms to 5.88, 5.83 and 5.82.
Over the bare loop's, that is from 1.86, 1.78 and 1.89 times to 1.48, 1.39 and 1.38. The aim is 1.1, and two thirds of the gap is in `squeeze`, whose cores have not moved.

`drift` was 0.3 ms slower in two of the three pairs, and took 0.4 more cores in all. [Taking peaks off the hot path](peaks-off-the-hot-path.md) showed a slower `drift` too, so it is less likely to be noise. Its cause has not been found.

## Processes that keep stalling

`cluster init` laid out 198 ToRs on 66 hosts, with gateways, and all ran on one loopback network. During 5 s of `drift`, a quarter of the processes of a role were stopped and woken in turn, for 5 to 60 ms each time.
Among replicas, those were the leader and one more. Hosts were never stalled. Needs of the first second are left out, and no byte was dropped in any run.

| Stalled | Program | p50, ms | p99, ms | Needs never met |
|---|---|---|---|---|
| Nothing | 0.8.0 | 13.55, 13.58, 13.56 | 17.09, 17.00, 17.27 | 0 |
| | Now | 13.44, 13.34, 13.38 | 17.24, 17.16, 17.22 | 0 |
| Gateways and collectors | 0.8.0 | 14.02, 14.12, 14.02 | 70.91, 74.65, 72.47 | 12, 2, 12 |
| | Now | 13.85, 13.95, 13.69 | 71.38, 71.74, 66.22 | 7, 2, 0 |
| Those, demand-aware switches and replicas | 0.8.0 | 29.68, 17.04, 28.68 | 108.55, 117.17, 113.55 | 63, 20, 36 |
| | Now | 29.71, 29.36, 28.88 | 131.62, 106.33, 117.09 | 141, 32, 42 |

The aims are 3 ms over the calm p99 for the second case, and 30 ms for the third. Neither has come nearer: [streams](any-route.md) make copies harmless, but nothing is yet sent by two routes.
With everything stalled, more needs went unmet in each of the three pairs. The runs scatter as widely as they differ, so that needs more runs to confirm.

## Elsewhere

The other timings are with their designs: [control alone](control-only.md#at-full-size), [idle boxes](cost-of-idle-boxes.md#live), [the link model](link-model-follows-change.md#on-a-quiet-machine) and [windows](capacity-in-windows.md#a-whole-day).
Duplex fabrics, gNMI and faults were not timed.
