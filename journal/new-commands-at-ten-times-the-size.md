# The commands of 0.7.0, at ten times the usual size

**Problem.** Each new command had been timed only by its author, on inputs that it was built for. A model that wrote none of them made its own, and timed each at a small, a usual and a tenfold size.

**Method.** One run each, on a virtual machine of 32 cores with a load average of 70 to 180. So most figures are the command's own core-seconds, by `time`, and those marked "wall" are upper bounds.

## Files

| Command | Sizes | Small | Usual | Tenfold |
|---|---|---|---|---|
| `fabric check`, duplex in two stages | 64; 4,096; 32,768 ToRs with 160 spines | 0.01 | 0.08 | 4.9 |
| `fabric cabling` | The same | 0.01 | 0.06 | 6.9 |
| `fabric check` of a cabling file | 3,072; 204,800; 1.4 million fibres | 0.01 | 0.29 | 1.5 |
| `trace import`, `aicb` | 128; 4,096; 49,152 ranks | 0.01 | 0.02 | 0.19 |
| `trace import`, `chakra`, uneven all-to-alls | 64; 1,024; 10,240 ranks, 401 MB | 0.01 | 0.5 | 5.5 |
| `rehearse` of those `aicb` jobs | 80; 77,824; 933,888 flows | 0.06 | 14 | 91 |
| `rehearse` of a chain | 100,000 rows | | | 0.8 |
| `rehearse --from --engine fast`, an eighth absent | 3,200; 32,000 ToRs | | 6.1, now 0.3 | Failed, now 3.8 |
| `capacity` of two fabrics with `[cost]` | 32; 320 ToRs | | 3.4 | 12.6 |

Jobs are the slowest, at 100 to 180 µs a flow. Half of that is `StaticSolver`, which shares the static links out again as flows come and go. It grows less than the input does, and was left.

## A running cluster

Each ToR sent steadily to three others, and 600 Gb/s to all. An eighth of the racks were absent.

| Command | 64 ToRs | 3,200 | 32,000 |
|---|---|---|---|
| `up`, wall | | 2 | Never, now 2 |
| `demand --top 10000` | 0.08 | 0.15 | 0.18 |
| `GET /v1/demand?top=10000`, wall | 0.006 | 0.03 | 0.11 |
| `explain --at` | 0.04 | 0.05 | 0.09 |
| `GET /v1/explain` with `at`, wall | 0.03 | 0.04 | 0.10 |
| `record --seconds 2` | 0.45 | 0.54 | 0.80 |
| `drain --spine --dry-run` | 0.06 | 0.29 | 1.0 |
| The same over HTTP, wall | 0.08 | 0.47 | 6.7 |
| A schedule that rewires one spine, dry, over HTTP, wall | 0.08 | 2.9 | 2.9 |
| `reservation make`, two circuits a ToR, wall | 0.09 | 0.13 | 55 |
| `GET /v1/reservations`, wall | 0.004 | 0.009 | 0.16 |
| `undrain` of the absent racks, wall | 0.07 | 0.10 | 1.1 |

**The last column is of a cluster in trouble.** That busy machine could not emulate the traffic of 32,000 ToRs, so most hosts were silent. The reservation waited for them, and the other commands saw only part of the demand.
Once hosts stall, they spend over half their time in `BrokenLinks::has` and look-ups of drains, as they seek ways around each other.

## What it found

No command's cost grew much faster than its input. The failures were where two features met: absent racks with size ([811](bugs/811-large-cluster-with-a-drain-never-started.md)),
and with recordings ([812](bugs/812-no-rehearsal-after-racks-were-brought-in.md), [813](bugs/813-recorded-drains-were-set-one-by-one.md)).

| Past a limit | Refused after, core-seconds |
|---|---|
| Too many devices, absent ToRs, ranks, iterations, flows of collectives, or pairs to reserve | Under 0.1 |
| A cycle through a million rows | 1.4 |
| A cabling file of 15 million fibres, at its two millionth | 2.7 |
| An `aicb` job of 4 million ranks, at its 16,777,217th row | 8.4 |

Cabling files, pairs to reserve, traces with jobs, `aicb` workloads, placements and `[cost]` were each saved again as spreadsheets and editors would: 251 files in all. None was misread.
Each gave the result that its text called for, or an error with the line and the cause.

## Programs written for 0.6.0

The examples of 0.6.0's manual, and 16 more files of its end-to-end tests, were run against the unpacked package of 0.7.0. No example failed. Three tests did, and rightly:
two require the old manual to name every metric and field, and one expected a bug that has been fixed. Four more checked for source folders that had not been copied.
