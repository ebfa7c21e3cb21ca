# Making rehearsal predict many machines

## The problem

Rehearsal charged only hops, syncs and planning. With hops of 1 ms it matched the p50 of `drift` on 128 machines, but gave a p99 of
21.9 ms where they gave 26.6 to 33.7, and 21.5 for the p50 of `shift` where they gave 27. A design that sent ten times the
messages would have looked free.

## What a message costs

From [the cost by role](scale.md#cost-by-role) on 128 machines. A demand-aware switch used 0.23 of a core for 16,400 packets a second
each way, and the leader's socket thread 0.21 for about as many: 6 to 7 µs a packet at each end. With four times the ToRs, a
collector took 280,000 more rows a second and 0.1 of a core more, so about 0.3 µs a row. Those are the defaults. The 20 to 55 µs of
[an earlier estimate](retarget-time.md#wrong-guesses) include waking a sleeping process, which is delay and belongs to the hop.

| `shift`, p50 / p99 in ms | Live, one machine | Rehearsed before | With the charges |
|---|---|---|---|
| Version 0.3.0 | 15.3 / 17.0 to 18.1 | 12.8 / 13.3 | 13.8 / 14.7 |

A charge for each byte was rejected. A recorded schedule must light the same circuits at the same microseconds as the run that wrote it,
and its log entries are a few bytes longer. For that reason too, Raft's heartbeats and acknowledgements are free, and demand is charged to a
second thread: under `helios` the ToRs report in rounds, so the replay's reports made a host busy at other moments, and 6 µs grew into other circuits.

## The fit

Version 0.3.0's control loop, 4,096 ToRs, 2 s of each trace, one seed, with the 53 hosts, 6 collectors, batches and pacing of the real
cluster. Each cell is p50 / p99 in ms.

| Jitter | Row, ns | Planning step, ns | `drift` | `squeeze` | `shift` |
|---|---|---|---|---|---|
| Live | | | 18.5 to 19.5 / 26.6 to 33.7 | 21.6 / 34.5 | 26.6 to 27.2 / 35.2 to 38.4 |
| None, no pacing, 16 hosts (`far.toml`) | 300 | 20 | 19.5 / 21.9 | 20.6 / 26.5 | 22.6 / 23.9 |
| 200 µs, drawn for each write | 300 | 20 | 19.1 / 28.0 | 20.5 / 30.4 | 21.2 / 28.4 |
| 220 µs, drawn for each sender every 2 ms | 300 | 80 | 18.9 / 39.4 | 21.0 / 48.0 | 23.5 / 28.0 |
| The same | 1,000 | 40 | 18.9 / 32.9 | 20.5 / 38.0 | 23.6 / 31.2 |
| 160 µs, for each sender | 1,500 | 35 | 18.8 / 28.8 | 20.5 / 35.2 | 25.7 / 35.6 |
| 260 µs, a third of it for each sender | 1,600 | 30 | 19.1 / 26.4 | 20.8 / 36.0 | 26.7 / 33.4 |
| The same, with demand on its own thread | 1,600 | 30 | 19.0 / 25.9 | 20.6 / 31.8 | 23.0 / 30.6 |
| **The same** | 2,400 | 30 | 19.2 / 27.6 | 20.9 / 33.2 | 25.1 / 32.5 |

| Steps of `drift` | Report and plan | Commit | Release | Confirm |
|---|---|---|---|---|
| Live | 3.9 / 7.6 | 2.2 / 4.2 | 0 / 3.1 | 1.9 / 5.7 |
| For each write | 4.7 / 10.9 | 2.0 / 2.7 | 0 / 2.5 | 2.1 / 6.4 |
| For each sender, 160 µs | 4.5 / 8.5 | 2.2 / 5.6 | 0 / 2.1 | 1.7 / 4.1 |
| **The last row** | 4.6 / 10.5 | 2.1 / 3.7 | 0 / 2.4 | 2.0 / 5.8 |

Jitter drawn for each write hardly reaches the commit, since a majority leaves out the slowest replicas. Drawn for each sender, one stall
of the leader delays everything, and the commit's tail is too long. The mixture fits the commit and the confirmation. It is 18% high on the p50 of
report and plan and 38% on its p99, and 23% low on the p99 of the release.

## What the fit hides

I expected a slower planner to explain `shift`. It made `squeeze` far too slow first. Only a row that costs eight times its measured
price fits both, and it probably stands for the hosts' work in a burst, which is not charged. So this network will overstate the gain from
spreading rows over more processes. The settings were fitted to the same figures that they are compared with, and a
design with other messages still needs a live run.

## Charging for bytes after all

0.4.0's rehearsals were 30 to 35% too low on bursts between machines, and the inflated row cost above stood in for bytes. `network_gbps` now gives each process a
link each way. A message fills the sender's for its encoded size plus 100 bytes, and then the receiver's, where it is late only behind others. So many hosts reporting to one
leader queue as they would. The size is free, since the digest encodes each message anyway. It is off by default, which keeps recorded schedules exact.

The many-machine fabric with rows at their measured cost, 4,096 ToRs, 0.7 s of each trace, one seed; p50 / p99 in ms:

| `network_gbps` | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| No limit | 15.9 / 24.6 | 16.9 / 25.2 | 15.9 / 20.7 |
| 4 | 16.2 / 26.5 | 17.1 / 24.7 | 17.2 / 21.2 |
| 1 | 15.9 / 26.0 | 17.4 / 26.7 | 19.7 / 23.8 |

As hoped, it slows the burst and hardly the rest. It has not been fitted: that needs live runs of this design on many machines. Even at 1 Gb/s it adds only 3 ms, so bytes
alone cannot have been the 12 ms that 0.4.0's `shift` lacked. That was probably the processors' work, which is still not charged.

## Fitting the speed

Against 102 machines, with rows at their measured cost, one seed and 1.2 s of each trace. Each cell is p50 / p99 in ms.

| `network_gbps` | `hop_us`, `hop_jitter_us` | `drift` | `squeeze` | `shift` |
|---|---|---|---|---|
| Live, the median of three | | 22.8 / 50 | 26.2 / 62 | 25.2 / 51 |
| 2 | 1,100, 500 | 19.0 / 41 | 21.7 / 45 | 21.5 / 41 |
| 1 | The same | 18.9 / 38 | 21.9 / 46 | 23.4 / 55 |
| 0.5 | The same | 19.1 / 43 | 23.1 / 44 | 28.0 / 40 |
| 0.5 | 1,400, 600 | 20.9 / 49 | 25.7 / 53 | 29.6 / 44 |
| **0.7** | **1,300, 800** | 22.0 / 57 | 26.4 / 62 | 27.5 / 50 |

The last is within 13% everywhere, and the inflated row cost is no longer needed. It was fitted to the figures that it is compared with, and another set of the same machines was twice as slow at p99.
The speed lies between the 0.5 Gb/s that one connection carried and the 2 of a whole machine. It describes those machines, so the default stays 0.

## Charging for each circuit

Rehearsal gave a p99 of 13.7 ms for a `shift` that took 18.0 live. The hops showed that nearly all of the gap lay before the stage. A planner's units are budgets, and the front counts 20 ns for a fit that takes about 70 with cold caches.
Nothing was charged for storing a row or its peaks, for applying a stage, or for a switch agent's work.

| For each circuit | ns | From |
|---|---|---|
| The planner, beyond its counted work | 140 | Instructions in a burst, and `perf` of a live leader |
| The leader: logging and preparing; applying and splitting | 40; 80 | `perf`, and the live hops of `shift` |
| A switch agent: a prepare with its releases; a command with its confirmations | 150; 250 | [`switch_bench`](switch-cost.md) |

The last two rows are shares of `message_us`, so they need no new setting. Cells are p50 / p99 in ms, for one trace of 1.5 s. Live figures are medians of three runs on a quiet machine of 32 cores.

| | ToRs | Live | Without it, by the fast engine | With it, by the full engine | Error at p99 |
|---|---|---|---|---|---|
| `drift` | 4,096 | 11.3 / 12.9 | 11.0 / 11.4 | 11.0 / 11.4 | -12% |
| `squeeze` | | 11.7 / 16.9 | 11.2 / 13.9 | 11.2 / 15.6 | -8% |
| `shift` | | 14.6 / 18.0 | 12.4 / 13.7 | 15.9 / 18.9 | +5% |
| `drift` | 1,024 | 11.1 / 12.1 | 10.9 / 11.3 | 10.9 / 11.3 | -7% |
| `squeeze` | | 11.4 / 14.5 | 11.0 / 12.7 | 11.1 / 12.8 | -12% |
| `shift` | | 14.3 / 16.1 | 11.3 / 12.5 | 12.1 / 13.2 | **-18%** |

The charges were chosen with these traces in view, and have not been tried on others. The dark time flatters every percentage: of the delay added to it, rehearsal shows only half on `drift`.
The miss at 1,024 ToRs is no cost of circuits. Live, that burst's commit takes 1.5 ms, which is as long as one of four times the size, and its report takes as long too. Waking idle processes is the likely cause, and was not traced.
At 4,096, the p50 of `shift` is 9% high, since a rehearsed planner takes a whole burst at once, and a live one takes 1,024 rows a stage.
At 16,384 ToRs with `buffer_mib = 512`, the fast engine gives p99s of 19.6, 38.2 and 37.5 ms on 0.8 s of each shape, nearly all of it waiting for the planner. No live run was made at that size.

**What failed.** Charging the planner's intake by the row is nearer the truth, and gave 16.7 on `squeeze`. But it reached `Pace` as part of a plan's time, which live it does not. `Pace` cannot shed intake, so under overload it cut plans to their least, and served 13% of the heavy pairs where the test asks for 75.
So rows and their peaks are charged by the circuit, and traffic with many rows but few moves is still too cheap. Charging them apart needs a second figure in `Plan`.

## Charging what planning costs

Rehearsals now have the last two rows of the charges above. The planner's 140 ns a circuit was dropped, as it left `drift` at half of its cost. A unit of the board's work is about 205 instructions, and took 60 to 100 ns in live leaders, so it is now charged as three steps of 20 ns.
The placer counts more of what it does, and is charged one and a half. A row costs a replica 300 ns and not 150, since the leader's queue was the largest gap in the live hops.

p99 in ms, by the fast engine on 1.5 s of one seed. Live figures at 4,096 ToRs are medians from a quiet machine, on other seeds. Those at 1,024 are from the older table above.

| | ToRs | Live | Before | After | Error |
|---|---|---|---|---|---|
| `drift` | 4,096 | 12.4 | 11.3 | 11.5 | -7% |
| `squeeze` | | 17.3 | 13.7 | 15.0 | -14% |
| `shift` | | 18.2 | 13.6 | 16.8 | -8% |
| `drift` | 1,024 | 12.1 | 11.3 | 11.3 | -7% |
| `squeeze` | | 14.5 | 13.1 | 13.1 | -9% |
| `shift` | | 16.1 | 12.5 | 12.8 | **-21%** |

On a busy machine, the newer program took 14.8, 15.9 and 18.6 ms for that last cell. Its queue at the leader had a p99 of 2 to 3 ms against 0.6 rehearsed, and its commit a p50 of 1.1 to 1.6 against 0.8.
Neither grows with the fabric as a cost of rows or circuits would. Charging them so would overstate 4,096 ToRs, so the miss stays. The charges were chosen with all six cells in view.

To fit them again, run a shape live on a quiet machine and in rehearsal, and compare `retarget_hops` in the two summaries:

| Hop | Set by |
|---|---|
| `queue` | `demand_row_ns`, and the planner's charges |
| `plan` | `kCostOfPlacersWork` in bursts, and else `kCostOfBoardsWork` |
| `prepare`, `command` | The shares in `circuit_costs.h` |

The limits for a unit in `test_planner_cost.py`, and any test that sets `planning_step_ns`, scale with the planner's charges. A leader's messages to the collectors are free, so that a replay keeps the times of a run that had a ration.

The charges also show in `bench/search`. Seed 770029, with optics of 1 ms and a flap every 16 ms, drops 14% in place of 7%, as the older program does when it is charged as much. Against that program so charged, 59 of 60 other seeds dropped within 0.4 points. The other was 770047, which waves had made worse.

### Dense notices were flattered

`test_dense_notices_do_not_idle_the_planner` announces training traffic at 2.2 times its load to 4,096 ToRs, and wants 80% of the circuits ready in time. The new charges failed it.

| Program | `planning_step_ns` | `demand_row_ns` | Ready share |
|---|---|---|---|
| Before the charges | 20 | Default | 0.81 |
| | 60 | Default | 0.36 |
| After | 20, the default | Default | 0.36 |
| | 7 | Default | 0.80 |
| | 7 | 150 | 0.85 |

So the code lost nothing, but a real planner is too slow to light that much ahead. The test now sets the last row's costs, which are those that it was written for, and keeps its limit. The manual lists the shortfall.

## What `helios` costs

Processor time of the planner's thread for a unit of work, in ns. The live runs had 3 s of `drift` at 1,024 ToRs with `--control-only`, once each, on a machine with a load near 200. Their wall times were 1.7 to 2.7 times as long.

| | `adaptive` | `helios` | `greedy` |
|---|---|---|---|
| Live | 90 | 30 | 170 |
| `need_bench`, `drift` and `squeeze` at 4,096 ToRs | 30 to 33 | 28 to 31 | |
| Charged | 60 | 30, and 60 before | 60 |

The bench alone would have shown no difference. Live, `adaptive` works in short turns with cold caches, while `helios` did seven times as many units for the same rows.
`greedy` is charged too little, which flatters it: it counts an eighth of a unit for reading a row. That was left, as it spent about as much time in all as `adaptive` did.
