# A burst on duplex spines, and the switches' cores

## The problem

On duplex spines of two stages, `shift` took 23 to 27 ms at p99, against a target of 20. Its `commit` and `confirm` steps each took over 4 ms, which pointed at the log and at the ToRs. Both were wrong leads.
The probes of [burst-timeline.md](burst-timeline.md) gave this timeline.

| Seen | Cause |
|---|---|
| A switch looked at its input up to 3 ms after it had come | Sixteen switches shared six cores, and a move through two devices costs about 2 µs in all. The eight cores of the ToR agents stood idle from 1 ms on |
| The leader took 0.3 to 0.4 ms before it proposed each large stage | It counted the stage's fibres, which only a schedule's steps need |
| The planner took 5.3 ms, against 3 on plain spines | About a quarter was one cache miss: the far end of each idle circuit that gives its fibre back |

## Options

p99 in ms at 4,096 ToRs, on 32 cores that ran nothing else: the median and range of four 2 s traces. The builds took turns, and the settings came in random order. The code is in [paths/switch-cores.patch](paths/switch-cores.patch).

| | `squeeze` | `shift` | Duplex `shift` |
|---|---|---|---|
| Before | 17.2, 17.0 to 17.9 | 17.9, 17.1 to 18.6 | 24.2, 22.9 to 27.1 |
| Fibres are counted 256 to a turn, and far ends and the forecaster's rows are fetched ahead. Not timed apart | 16.6, 16.4 to 17.1 | 17.6, 17.3 to 18.0 | 23.0, 22.0 to 23.9 |
| And the thread that gathers a run's records keeps to the pool | 16.9, 16.2 to 18.5 | 18.6, 18.0 to 21.3 | 22.7, 22.3 to 25.7 |
| With those: each switch has one of all 14 agents' cores | 16.6, 16.2 to 18.0 | 17.6, 17.0 to 17.9 | 20.2, 19.4 to 20.4 |
| With those: each may use all 14, which takes 0.6 of a core more | 16.4, 16.2 to 16.9 | 17.3, 16.9 to 17.6 | 20.2, 19.3 to 21.0 |
| With those: **each has its old core, and one ToR agent's** | 16.5, 16.2 to 16.6 | 17.2, 16.9 to 17.8 | 19.7, 19.6 to 20.2 |

The last took the `command` hop of duplex `shift` from 2.1 ms to 0.8. I had expected most from the third row, as that thread takes half a core and wakes wherever it likes. It gained nothing, and was left out.

`heliostat record` is such a thread too, and a busier one, so it now keeps to the pool. Its three runs fell on a host that withheld cores: 17.2, 21.3 and 35.5 ms with it running, and 16.5, 18.6 and 34.8 without. That settled nothing. On a quiet one it was 16.5, 15.9 and 16.1 with it, against 15.7, 15.9 and 16.2.

## The planner again

It is now over half of the added delay: 3.7 of 6.5 ms on `squeeze`. In one such burst, rows and first fits took 2.0 ms, and about 600 swaps 1.2 more.
A profile by source line has no line over 2% of the whole, and nearly all of the largest are loads. `need_bench` differed by half from run to run on that host, so small changes were compared by running both builds at once on one core.

| Change, by itself | Gain | Kept |
|---|---|---|
| No division for a pair that always sends | 1.5% of `drift`'s instructions | Yes |
| Fetching a fourth line of each row, the ledger's small tables and emptied ports ahead | Lost in the noise | Yes |
| Fetching the waiters ahead | 2 to 4% of the time | Yes |
| The tables in huge pages, in `need_bench` | 4 to 6% on one shared core; 14 to 22% in three noisy pairs on an idle machine | Yes, for 4 MiB more. Not timed live by itself |
| Fetching twice as far ahead, for swaps or for bookings | None | No |
| Finding each swap one need early, to fetch the rows that its check for room will read | None, or worse | No |

The last two are in [paths/fetching-ahead.patch](paths/fetching-ahead.patch). Huge pages had been tried three times for whole processes, where a fresh one stalls a loop. A planner is built before its election, so its thread can touch them first.
The first version marked blocks of 1 MiB and got none, probably since the allocator had already written to the start of each. Only `AnonHugePages` showed that.

## All together

Three runs on fresh seeds, in turn with 0.6.0. In the first, the hypervisor withheld 40 core-seconds from 0.6.0's turn and 70 from the new build's.

| p99, ms | `drift` | `squeeze` | `shift` | `squeeze` beside six busy programs |
|---|---|---|---|---|
| 0.6.0 | 14.0, 13.0, 12.2 | 29.1, 25.0, 24.2 | 20.9, 18.1, 16.9 | 239 with 3,027 unmet, 44.0, 36.3 |
| Now | 15.8, 12.0, 11.9 | 24.2, 16.4, 16.6 | 26.4, 17.7, 18.0 | 44.1, 18.0, 22.4 |
| The bare loop beside it | 13.7, 12.1, 12.1 | 17.2, 14.3, 14.5 | 17.2, 16.5, 17.3 | |

**Duplex `shift` did not keep its 19.7.** It took 23.8, 19.1 and 24.0, though its p50 stayed at 15.1, from 17.2. The switches' hops were short in all three. In the two slow runs the planner's hop was 11 ms, against 5.6.
Earlier builds showed the same jump now and then. It looks as if just over 1% of the needs are left to the advisers, who first book the whole burst. That is the next thing to trace.

## What bounds it

- **`squeeze` and `shift`.** One thread reads every changed row whole, three times, from tables several times the size of its cache. The bare loop is told only which pairs began and ended, and checks no room.
  Matching it, or 0.5 µs a need, takes a board that is given changes, or a second thread for rows. Neither was built.
- **8,192 ToRs.** With the switches quicker, `shift` still took 31 and 35 ms, and the planner's hop grew from 9 ms to 15. That is five times its time at 4,096.
  I suspect that swaps are held, and blocked needs kept, for a quarter of a flight time, which such a burst outlasts. That was not tested.
- **Cores.** On repeated `squeeze`, the emulators take 4.7, the demand-aware switches 2.9, the ToR agents 2.4, and the replicas' loops 1.9. The kernel has 23% of all, and no function of ours has 3%.
