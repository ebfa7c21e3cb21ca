# The commands of 0.9.0, at the largest size

**Problem.** [As for 0.7.0](new-commands-at-ten-times-the-size.md), each new or changed command had been timed only on the inputs that it was built for.

**Method.** One run each, on a virtual machine of 32 cores with a load average of 100 to 220. So figures are core-seconds, user and system, unless marked "wall".
"Classes" are 64 of them, or 8 at 64 ToRs. They hold four fifths of the racks, scattered one by one, each class with its own random spines and speed.

## Files

| Command | 64 ToRs | 4,096 | 32,768 |
|---|---|---|---|
| `fabric check`, classes | 0.01 | 0.03 | 0.10 |
| The same, duplex on 576-port devices | 0.01 | 0.06 | 0.34 |
| `fabric check` of the recommended fabric | 0.01 | 0.03 | 0.06 |
| `fabric cabling`, classes and duplex | 0.01 | 0.05 | 0.30 |
| `score` with classes, of the trace below | 0.01 | 0.45 | Not run |
| `rehearse --engine fast`, 0.2 s of `noisy`: 4.6 million rows at the largest | 0.09 | 2.4 | 90 |
| The same by 0.8.0 | | 2.6 | 74 |
| The same with classes | 0.12 | 5.3, now 4.1 | Over 115: stopped |
| `rehearse --from --engine fast`, a second with two reservations of every ToR | 0.12 | 1.1 | 8.4 |

With classes, a fifth of the time went on asking whether the servers keep up, which visits every class, at each change of a rate. It is now asked once.
Other changes came between the two runs, and took a sixth off the rehearsal without classes too. So the profile is the better measure of that gain.

### The fast engine seemed to grow faster than its input

Eight times the rows took 37 times as long, and 28 times in 0.8.0. It then holds 3.5 GB. A profile, taken with classes, had nothing else above 7%. The first guess was misses of the cache, and it was wrong.

The larger run is overloaded. A rotor's cycle grows with the ToRs, so at 32,768 the default buffer of 128 MiB is full when the rotors are 14% loaded, as `fabric check` warns.
ToRs with a backlog are served in steps, and the link model looks for other paths for their bytes. These are 0.2 s of `noisy` on one thread, one run each, at a load average near 120:

| ToRs | `--load` | `buffer_mib` | Rows | Dropped | Core-seconds | µs a row |
|---|---|---|---|---|---|---|
| 4,096 | 1 | 128 | 582,000 | None | 2.5 | 4.2 |
| 8,192 | 1 | 128 | 1,162,000 | None | 5.1 | 4.4 |
| 16,384 | 1 | 128 | 2,322,000 | 0.02% | 23 | 9.9 |
| 32,768 | 1 | 128 | 4,626,000 | 25% | 85 | 18 |
| 32,768 | 1 | 1,024 | 4,626,000 | None | 24 | 5.1 |
| 4,096 | 1 | 16 | 582,000 | 15% | 9.4 | 16 |
| 4,096 | 0.25 | 128 | 198,000 | None | 1.0 | 5.0 |
| 32,768 | 0.25 | 128 | 1,574,000 | None | 10 | 6.5 |

With the buffer in proportion to the ToRs, eight times the rows take 9 to 10 times as long, overloaded or not. No function had over 5.5% of the slowest run. Nothing was changed.

### `capacity` on half an hour of 60,000 flows

With heavy tails and three threads, it did not finish in 80 s of wall time at any of 64, 512, 4,096 and 32,768 ToRs. It had used 72 to 126 core-seconds.
Up to 4,096 ToRs it had finished its first pass, and at 32,768 about a third. At 64, half of the time was in `ExactRotors` and `FixedPoint`, which share out the rotors again as flows come and go.

A like trace was made again: random pairs, 33 flows a second, and sizes from 10 MB by a Pareto law of shape 1.1. One rehearsal on one thread, in seconds of user time, before the change below at 64 ToRs:

| ToRs | 7,500 flows | More flows, at the same rate |
|---|---|---|
| 64 | 1.7 | 60,000: 13.5 |
| 512 | 1.0 | Not run |
| 4,096 | 3.8 | 30,000: 15.7 |
| 32,768 | 15.6 | Not run |

So the time follows the flows, and they do not pile up: at 64 ToRs the p99 of completion is 1.3 ms at both lengths. The 60,000 in an eighth of the time took 22.5.
The search is slow because it is 14 such rehearsals. A trace of flows cannot be cut into windows, and a load that is carried must be played to its end.

**One change.** At 64 ToRs, 24% of the time was in `find_room_for_flows` and `cut_flows_to_room`. They went through every pair of ToRs in each round, though only a flow or two was under way. They now visit the flows' sources and receivers.

| Input, each with a new seed | Before | After |
|---|---|---|
| 15,000 such flows, 64 ToRs | 3.30 | 2.52 |
| 4,000, 128 ToRs | 3.06 | 2.23 |
| `capacity --policy adaptive` on 1,500, 64 ToRs | 15.6 | 11.3 |
| 8,000 in one second, 50 ToRs | 0.36 | 0.32 |
| `flows` with `squeeze`, 72 ToRs | 0.41 | 0.40 |
| `collective`, 48 ToRs | 0.41 | 0.42 |

Every result file was the same byte for byte, on those, on `incast` at 100 ToRs, on `flows` at 23, and in the full engine at 40. Above 128 ToRs, generated rotors have another solver, and gain nothing.
No test was added, since only time changes. The count of work that paces the link model was left alone, as results depend on it.

**Left.** `capacity --policy adaptive` on 60,000 flows at 64 ToRs now ends after 181 core-seconds, or 109 s of wall time with two threads. Without `--policy`, it searches four.
`send_all` and `FixedPoint` still pass over all links in each round, which was a fifth of the time. In large fabrics, a lone flow costs more the more ToRs there are: 0.5 ms at 4,096, and 2 ms at 32,768.
At 4,096, `Fillers::step` has 20% and `ReceivingTors::Load` 18%. At 32,768, the latter has 35%, and `CircuitSolver::gather` and `RateNews::find_changes` 9% each. None of those was tried.

## A running cluster

It was `--control-only`, with three replicas and four hosts, and a report every 20 ms. Each ToR sent steadily to up to six others. A cell gives the command's time, and then that of all replicas meanwhile.
The latter includes their work at rest, which is 0.1, 0.2 and 0.3 for each second of the command. Sizes are 8 ToRs short, which the growth then added.

| Command | 64 ToRs | 4,096 | 32,768 |
|---|---|---|---|
| `cluster wait --new` | 0.17, 0.67 | 0.19, 0.95 | 0.21, 2.3 |
| `status`; `cluster finalize` is alike | 0.10, 0.03 | 0.11, 0.06 | 0.13, 0.12 |
| `cluster version`, `cluster reload`, `GET /readyz` | 0.01 | 0.02 | 0.01 |
| `demand --top 10000` | 0.09, 0.02 | 0.13, 0.08 | 0.17, 0.11 |
| `demand --drops`, also with `--at`; `explain` | 0.03, 0.03 | 0.03, 0.03 | 0.07, 0.08 |
| `credential issue` with limits | 0.02, 0.01 | 0.03, 0.04 | 0.06, 0.04 |
| `schedule pin --dry-run` | 0.03, 0.03 | 0.08, 0.07 | 0.52, 0.25 |
| `drain --spine --dry-run` | 0.03, 0.04 | 0.16, 0.12 | 2.3, 1.2; with classes 4.4, 2.5 |
| `drain --spine --force`, beside the jobs below | 0.03, 0.09 | 0.04, 0.27 | 0.08, 2.4 |
| `reservation make --dry-run`, a ring of every ToR | 0.03, 0.03 | 0.03, 0.07 | 0.07, 0.28 |
| The same, for real | 0.03, 0.03 | 0.03, 0.09 | 0.08, 0.78 |
| A dry run that must displace jobs | 0.03, 0.02 | 0.04, 0.27 | 0.07, 0.52 |
| The first and the 300th small reservation, with classes | | | 0.08, 0.10 and 0.09, 0.08 |
| `record --seconds 1` | 0.17, 0.44 | 0.20, 0.74 | 0.41, 1.3 |
| `restore` | 0.05, 0.06 | 0.06, 0.20 | 0.18, 3.1 |
| `schedule rollback` | 0.02, 0.02 | 0.03, 0.11 | 0.10, 3.0 |
| `cluster restart` of one replica, the command alone | 0.37 | 0.39 | 0.43 |
| `cluster grow` | 0.04, 0.04 | 0.07, 0.03 | 0.34, 0.25 |

| Request, with the replicas' time | 4,096 ToRs | 32,768 |
|---|---|---|
| `GET /v1/status`, the first | 0.20 | 0.24 |
| `GET /v1/live`, `/metrics`, `/v1/explain`, `/v1/demand?drops=true` | 0.02 | 0.05 |
| `POST /v1/pin` as JSON, dry | 0.12 | 0.63 |
| `POST /v1/reservations` as JSON, a ring of every ToR: dry; for real beside another | 0.09; 0.12 | 0.78; 2.9 |
| `POST /v1/notices` as JSON, a row for each ToR | Not timed | 0.37 |

No bytes were carried, so no rack had drops to list. `device` with 1, 16 and 256 `--listen` starts in under 0.05. A `replica force-resume` that was refused took 1.4, at 24 ToRs.
Only the dry drain and the second ring grew clearly faster than the fabric, by 14 and 24 times for 8. Both ended within 5 s of wall time, and were left.

## A box for each ToR

Only the replicas, collectors and switches ran, with two spines.

| Command | 64 boxes | 4,096 | 16,376 |
|---|---|---|---|
| `cluster init --no-emulation` | 0.18 | 4.6 | 19 |
| `cluster split` with lists of ToRs and ports | 0.11 | 10 with the ToRs alone, now 2.9 | 12 |
| `cluster grow` by 8 boxes | 0.10 | 2.8 | 12 |
| `cluster prometheus` | 0.02 | 0.08 | 0.36 |
| `status`; `cluster finalize` is alike | 0.05 | 0.24, and 4.3 wall | 1.0, and 17 wall |
| `cluster wait --new --timeout-s 15`, wall | 15.5 | 17 | 24 |

The two worst findings were here: [the shares grew with the square of the boxes](bugs/5104-the-shares-grew-with-the-square-of-the-boxes.md), and [a wait ran out of descriptors](bugs/5101-a-wait-for-thousands-of-machines-overran.md).
`status` dials a thousand silent boxes a second, so as not to crowd a replica's machine. The wait still overruns on a machine this busy: its last look is 2 s of listening, and only a quarter of a hold-up counts.

## Files as people save them

Each format that is new or changed was saved again in the ways that editors and spreadsheets do. None was misread. Each refusal of a file named the line and the cause. Of those of a body, only the status was read.

| Format | Variants | The same result | Refused | Empty on purpose, and taken so |
|---|---|---|---|---|
| A fabric with `[[class]]` | 26 | 19 | 6 | 1 |
| hosts.txt | 11 | 10 | 1 | |
| Notices with `delay_us` | 43 | 29 | 13 | 1 |
| state.toml with `[[reservation]]` | 25 | 18 | 7 | |
| devices.toml with two-way ports, which was only loaded | 25 | 18 | 7 | |
| A reservation as a JSON body | 21 | 13 | 8 | |
