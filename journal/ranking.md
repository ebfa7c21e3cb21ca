# Which candidate `compare` calls best

Close candidates are now settled by packets, or tied: see the file of bug 116 in `bugs/`.

## Problem

0.3.0 sorted by bytes dropped, then p99 retarget time, then queueing, and any difference decided. It preferred a fabric with a
quarter less headroom for 0.02 ms of retarget time, and one whose flows finished 9% later for 2 µs of queueing.

## Options

| Option | Result |
|---|---|
| One weighted score | No weights suit both streams and flows, and a score cannot give a reason |
| Sort, with a margin in each comparison | "Within the margin" is not transitive, so the winner would depend on the order of the arguments |
| Each measure in turn puts out those behind its best by a margin | Chosen. The order of the arguments does not matter, and the last measure to put one out is the reason |
| Break ties by searching for capacity | The true answer on headroom, but nine more rehearsals each, and not possible for finished results or with faults. The verdict points to `capacity` |

## The margins

`drift` on 128 ToRs, with the planner of 0.3.0 and 48 spines split four ways, dropped nothing on any:

| Demand-aware spines | Mean queueing | Fullest buffer | p99 retarget |
|---|---|---|---|
| 8 | 7.2 µs | 1.59 MB | Never |
| 12 | 6.8 µs | 1.41 MB | 12.82 ms |
| 16 | 6.7 µs | 1.38 MB | 11.98 ms |
| 24 | 10.1 µs | 2.03 MB | 11.98 ms |

Queueing differs by half, and by 3 µs, which no application sees. So each small measure has an absolute margin as well as a
relative one.

My first version still let retarget time decide between any two fabrics. But more demand-aware spines leave more ports
free, whatever the rotors lose: on `squeeze` at 4,096 ToRs, 24 of them carry 1.04 times the trace, and 16 carry 1.29. It now
decides only between candidates with the same spines.

## Needs that were ready

Retarget time was taken only over needs whose circuit was not lit already. With notices, `adaptive` had none of those, so the measure
was passed over and it tied with `none`, which missed all 6,832. A run with one late need in thousands printed "p50 never". On `overload`
every p99 was infinite, and 5 kB of buffer gave the settings to `greedy`, with 184 unmet needs against 94.

Redefining `p99_ms` would have changed the number that outside tools compute from `circuits.csv`. So it stays, and `all_needs` beside it
counts a ready need as 0. People see the second. That alone does not mend `overload`, so missed share and the share of unmet needs now come
before p99: they are finite for every candidate.

## Circuits lit on a guess

The leader counted them as it committed them: 6,272 in a run that lit 6,140 circuits, since some were replaced or cut off by the end. Taking
the smaller of that count and of the circuits that came up with no need seen would have been two upper bounds and no count. The leader now marks the
guesses in each stage, and the recorder counts those that come up.

## A false "promise 2 was broken"

A ToR host takes the date when it starts. The recorder kept one offset for each host, so a restart with the clock 13 ms off got no slack. Slack
alone was not enough: rows were ordered by time, and a short circuit then seemed to follow its successor. The slack now covers every boot, and rows
within it are ordered by epoch. Ordering all rows by epoch would make the check that epochs rise say nothing.
