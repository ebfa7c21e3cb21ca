# Timings after stalls and rationing

These runs time 0.9.0 after its work on stalled processes and on rationing brief pairs. The method is that of [the timings before](timings-with-two-routes-and-the-placer.md).
Each comparison had a fresh virtual machine with 32 AMD EPYC cores, which ran nothing else. Both commits were built by `scripts/build` and ran in turn, three times, with no warm-up.
A cell lists the runs in order, and no run was left out. "Withheld" is the time for which the machine's cores waited for the hypervisor, over one commit's whole turn.

## The live loop, against 0.8.0

0.8.0 is `f3cab7b4`, and now is `693c0d51`. Each run is `heliostat run --trace TRACE --tors 4096 --out OUT`, on the default fabric with emulated traffic.
Traces last 3 s and come from a second generator, with seeds 499891000, 499891010 and 499891020. `circuits.csv` is scored from outside.
The bare loop took a turn after each quiet run. Added delay is the mean p99 of the three quiet traces, less the 10 ms of darkness. Every need of every run was met.

| Trace | Program | p50, ms | p99, ms | Cores | Bare p50 | Bare p99 | Bare cores |
|---|---|---|---|---|---|---|---|
| `drift` | 0.8.0 | 11.34, 11.39, 11.36 | 12.30, 12.79, 12.40 | 16.7, 17.6, 17.4 | 11.21, 11.24, 11.25 | 12.15, 12.03, 12.04 | 9.5, 10.0, 9.5 |
| | Now | 11.28, 11.30, 11.30 | 12.46, 12.42, 12.24 | 17.4, 17.7, 17.5 | 11.33, 11.32, 11.29 | 12.14, 12.30, 12.12 | 9.4, 9.8, 9.4 |
| `squeeze` | 0.8.0 | 11.86, 11.87, 11.92 | 20.30, 19.55, 21.29 | 20.6, 20.4, 21.1 | 11.50, 11.54, 11.50 | 14.13, 14.46, 14.42 | 11.8, 11.8, 11.6 |
| | Now | 12.14, 11.88, 11.97 | 19.46, 16.77, 17.34 | 21.2, 21.8, 21.8 | 11.82, 11.51, 11.57 | 16.17, 14.71, 14.82 | 11.9, 11.9, 11.5 |
| `shift` | 0.8.0 | 16.30, 16.38, 15.98 | 21.49, 19.94, 22.85 | 9.0, 9.3, 9.0 | 14.41, 14.16, 14.34 | 16.58, 16.77, 15.80 | 2.5, 2.6, 2.5 |
| | Now | 14.44, 14.14, 14.31 | 18.36, 19.32, 18.92 | 9.8, 9.3, 9.1 | 14.54, 14.72, 14.32 | 16.91, 17.02, 16.45 | 2.7, 2.6, 2.5 |
| `squeeze`, beside six busy programs | 0.8.0 | 11.88, 12.09, 12.17 | 20.92, 23.50, 26.13 | 19.4, 19.6, 19.5 | | | |
| | Now | 13.24, 12.36, 12.06 | 23.02, 23.61, 20.93 | 19.7, 20.5, 20.4 | | | |

| Program | Added delay, ms | Over the bare loop's | Withheld, s |
|---|---|---|---|
| 0.8.0 | 8.03, 7.43, 8.85 | 1.87, 1.68, 2.16 | 0.6, 2.9, 1.4 |
| Now | 6.76, 6.17, 6.17 | 1.33, 1.32, 1.38 | 18.1, 2.8, 2.0 |

The p99 of `squeeze` and `shift` is lower than 0.8.0's in every pair. That of `drift`, and of `squeeze` beside busy programs, is within the spread. The aims of 1.1 times the bare loop's added delay, and of 15 cores on `squeeze`, are still missed.
The bare loop was slower in today's turns than in those of 0.8.0, which flatters the ratio. Over the bare loop of 0.8.0's turns, it would be 1.58, 1.40 and 1.51.
`ff3d0ca7` had 5.56 to 6.24 ms of added delay on another machine of this kind, with other seeds. So these runs show no gain since then.
