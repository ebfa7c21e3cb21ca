# The fast engine

The design is in [docs/internals/fast-engine.md](../docs/internals/fast-engine.md). All timings are from a shared VM at
a load of 100 to 160, on one thread unless stated, so core-seconds are rough and wall times are worse.

## Options

| Option | Verdict |
|---|---|
| The real `Sender` for every ToR, in long steps | Rejected: every ToR costs something in every step, so the cost follows time |
| A ToR of its own, all in rates | Rejected: a second forwarding rule, for backlogs and flows above all |
| Steady ToRs through `allot()` in bit rates, and the real `Sender` and receivers for the others | Taken. Bytes are integrated with exact fractions, so the audit still balances |
| The real `Dispatcher` | Rejected: it brings the log and the sessions with it. Its order of prepares, releases and confirmations is kept as delays |

Hosts run side by side within a window and meet the leader between windows, so the result does not depend on the number of threads.

## Agreement, at first

`bench/search/engines.py --first 2000 --seeds 200`: 174 of 200 agree in every figure. The full engine against itself 1.13 ms later
(`--itself`) agrees on 158, so much of the gap is the phase of polling. On the other seeds that were examined, means over six shifts
matched. One miss is systematic: a collective on 32 ToRs, whose median flow sits on a cliff (61 against 78 ms).
The lone replica's fix below was made after seeing these seeds, so they are not a clean holdout.

| Case | Full | Fast |
|---|---|---|
| `drift`, 4,096 ToRs: p99 (ms), direct share | 11.33, 0.9358 | 11.32, 0.9356 |
| `squeeze` | 14.05, 0.9331 | 14.37, 0.9321 |
| `shift`: p99 | 13.78 | 13.26 |
| `shift`, 0.5 ms dark: p99 | 4.28 | 3.76 |
| 1.6 times overloaded, 1,024 ToRs: GB dropped | 697 | 691 |
| Facebook's hour: flows' p50, p99 (ms) | 3.28, 118.19 | 3.31, 118.25 |
| `capacity`, `squeeze`, 512 ToRs | 1.35 | 1.36 |

What the comparison found:

- The fast engine freed a port at the wrong time after a blackout.
- Bug 500, in the full engine: a host counted its wait for the link model as lag, and blurred quick traffic.
- `helios` takes its phase from the time of the election.
- A lone replica syncs twice for a commit. Without the second sync, one mix's direct share was 0.645 for 0.54.
- Flows' completion times depend on the phase of the steps.

## Tried and not taken: repeated rows

In a burst, collectors pass urgent rows on again, which keeps the real leader busy. [paths/repeated-rows.patch](paths/repeated-rows.patch)
charges for that. It halves one error and triples another, whose excess comes from the first 5 ms (mean 12.7 against 11.6 ms).

| p99 (ms), 4,096 ToRs | Full | Fast | With the patch |
|---|---|---|---|
| `shift` | 13.78 | 13.26 | 13.52 |
| `shift`, 0.5 ms dark | 4.28 | 3.76 | 4.02 |
| `squeeze` | 14.05 | 14.37 | 15.24 |

## Agreement, with relays and fillers

The mixes now include cabled, slow, pod and block fabrics, absent racks, drains and reservations. One that misses is judged by means over six starts.
Each sweep used new seeds: 131 of 140 agreed before the changes below, 99 of 100 after the first two, 112 of 120 with all but the last, and 94 of 100 at the end.
The first sweep's starts were 1.13 ms apart. The others' are 11.3, which also covers the planner's slower timers.

| Difference | How it showed | After |
|---|---|---|
| A repeated row made the planner look at its links, so in the full engine those looks had a phase from before the trace | Fillers came 25 to 42 ms sooner: direct share 0.838 for 0.805 | Equal. Only a changed row now starts a look. That moved one mix's drops in the full engine from 0.10% to 0.13% |
| Meters saw the queues one answer of the link model too soon | In single rows. It was the first guess for the line above, and changed no figure | Kept |
| [Bug 580](bugs/580-fast-engine-chased-brief-flows.md) | 246 circuits for 46 | 89 |
| [Bug 581](bugs/581-fast-engine-ignored-quotas.md) | No notice was ever lost | Equal |

Bursts at 4,096 ToRs took three more changes. Each column adds one to the last.

| p99 (ms) | Full | Before | Collectors keep repeated rows until their next update | The leader reads reports on a second thread | A stage over 32 KiB takes two syncs |
|---|---|---|---|---|---|
| `drift` | 12.65 | 13.59 | 13.55 | 12.64 | |
| `squeeze` | 13.69 | 15.36 | 15.19 | 13.47 | 13.75 |
| `shift` | 13.72 | 13.51 | 13.83 | 13.51 | 13.66 |
| `shift`, 0.5 ms dark | 4.27 | 4.01 | 4.33 | 4.02 | 4.26 |

The first made `shift` look right by two errors that cancelled. Logging when each row reached the planner, in both engines, found the second in minutes; comparing totals never did.

Three gaps seemed systematic. [Bug 582](bugs/582-engines-part-on-flapping-traffic.md) has what was later found:

| Case | Full | Fast | What is known |
|---|---|---|---|
| `flap` at 1.2, 160 ToRs: direct share | 0.757 | 0.793 | The planner gets nearly the same rows, and moves 63 circuits in one engine and 640 in the other |
| Seed 3316, flapping under overload: direct share | 0.26 | 0.23 | The full engine has a small backlog sooner |
| Seed 3542, a full receiver: flows' p99 (ms) | 191 to 421, by the start | 549 to 558 | The circuits are the same. Two flows get next to nothing while a backlog drains |

`flap` at 1.6 was a case of the tests. Either engine drops 3.6 or 4.0 TB there, by the seed, so the case is now at 2.4, where three seeds agree.

## Speed

| Case | Full | Fast, at first | Now | Target | Limit |
|---|---|---|---|---|---|
| `drift`, core-seconds a second | 7 to 9 | 2.0 to 2.4 | 1.8 before `pairs.csv`, and 2.3 to 2.7 with it | 0.6 | 0.19 |
| Ten minutes of `drift`, s | | | About 310, from 31 for one minute on 18 threads | 100 | 110 |
| An hour of 2 million flow records, s | | 95, on 2 threads | 34, on 10 threads. A day was not run | 60 | 13 |
| Facebook's hour, core-seconds | 140 | 25, and 31 with relays | 27 | 5 | 1.4 |
| 100,000 random flows, s | 4.1 | 2.1 | 1.3, on 6 threads | 0.37 | 0.15 |
| `capacity --sweep split=0,16` on Facebook's hour | | | 267 s at a load of 80 to 200, and 806 core-seconds | 30 s | 50 s, at this cost of a trial |

Only the hour of records meets its target. Wall times are from one quiet minute before `pairs.csv`, and the last core-seconds from a load of 250, which inflates them.
The limits are the planner's share of each profile.
The rest is flat. On `drift`, meters take 13%, pairs' tallies and the unclassified rest 12%, sending 11%, the kernel and allocator 17%, planning 9% and scoring 8%, and no function over 6%.
A dozen parts each keep their own state for a pair, and each misses the cache for it. Nearing the limit needs one record for all of them, and so a second meter and forwarding rule.

| Change | Gain by itself |
|---|---|
| While the fabric is calm, the phases work on different batches at once | The hour of records: 95 s on 2 threads, and 34 on 10 |
| Static routes are followed in one flat loop, once for all of a queue's turns | The first 250,000 of Facebook's flows: 13.8 to 11.4 core-seconds |
| An eighth of a ToR's queues may run empty in one slice; a receiver joins changes within a part of its newest flow's age; flat containers | 11.4 to 8.5, measured together. With no circuits, 99% of flows end no more than 1.4% later |
| That part as 1/64, with which the line above was measured | Rejected: an incast was 1.35% off its closed form. It is 1/128 |
| A change at an uncrowded ToR deals out only its own pair | `drift`, 6 s: 15.2 to 13.5 core-seconds |
| `capacity` skips the ten loads below an answer when no circuits move, and tries likely loads on spare cores | Not measured alone |
| Flat containers for 100,000 lone flows | None: the misses moved from the allocator to their users |
| Keeping a pair's wait at relays; more options for huge pages | None |
| Fetching ports and reports ahead in the leader | 7.8% of `drift`'s profile to 6.1% |

Not built: splitting a trace at its idle gaps for `capacity`. Flows' times depend on what the planner did before, so `rehearse` could not have repeated its verdicts.

## Speed, second attempt

No missed target was reached. The manual has the final figures. The day of records was stopped at 13.8 hours, after 850 s, which makes about 25 minutes for all of it.
Its records have up to 100 Gb/s, as a day of the hour's 200 would pass a trace's limit of 2^62 bytes.

| Case | Target | Alone on the machine, before the changes below | After the first two | At the end, beside the day |
|---|---|---|---|---|
| `drift`, core-seconds a second | 0.6 | 2.07 | 1.80 | 1.86 |
| `drift` on many threads, s | 100 for ten minutes | 36 for one | 30 for one | 265 for ten |
| The hour of records, s | 60 | | | 69. The 34 above was alone, and had no `pairs.csv` |
| Facebook's hour, core-seconds | 5 | 20.7 | 21.4 | 29.7, with a later planner and link model |
| 100,000 flows on one thread, s | 0.37 | 2.05 | 1.43 | 1.55 |
| `capacity` on 16 cores, s | 30 | | Stopped at 130, in its last round | 102 |

Each change leaves results identical, but for the loads that `capacity` tries. On a busy machine, two runs of one binary differed by 8 to 40%. Two that share one core at the same time differ far less, which the later rows use.

| Change | Gain by itself |
|---|---|
| Pairs' parts are packed, kept by source and summed in a table on several threads, in place of sorting rows of 112 bytes. Rows below the last cut never enter the table | `drift` 5%, flows 7% |
| Tallies and flows' pairs reuse the memory that was freed last; tallies are fetched ahead; a receiver's pairs are in a flat map | `drift` 5%, flows 4% |
| The static solver keeps its rounds' rates in an array, and visits the demands once | The experts' job: the solver from 41 to 19 core-seconds, and all from 81 to 52. Coflows: none |
| `capacity`'s loads below an answer lie on fixed steps, so spare cores try them early | It can save the last round of trials. Not timed alone |
| The leader passes over its switches while they have no news; the forecaster merges its lists and searches 16 at a time; rows are fetched ahead | At most 2% of `drift` and 4% of the records, measured together with the next row |
| [A cache of freed blocks for each thread](paths/thread-cache.patch), for all objects | Rejected: 7% of `drift` alone, but under 2% beyond the four classes above, and it replaces `operator new`. With classes of 16 bytes it crashed, probably on blocks from `nothrow` new |
| The data plane as one unit at `-O3` | Rejected: 1% of coflows |
| Counting a queue's hops by subtracting its unused routes | Rejected: the branches made that function 40% slower |

What bounds each now:

| Case | Bound |
|---|---|
| `drift`'s time | The leader's thread is busy for 0.41 s a second, and each host's for 0.07. About a third of it is the planner, a fifth the forecaster and a sixth the switches. The forecaster cannot lag without changing results, since the planner needs its guesses at once |
| `drift`'s work | The planner alone takes 0.14 core-seconds a second, the meters 0.27, the link model and its reports 0.17, and results 0.2. Those that the full engine shares already pass the target |
| Coflows and flows | The shared senders and receivers take 44% of coflows, the link model 25%, the planner 7% and the meters 6%. No function has 4%. The target needs a coarser model of flows, which would not agree within 5% |
| `capacity` | Sixteen trials count, and thirteen of them move circuits, at 20 core-seconds or more each. Four depend on each other |

## The test of agreement counted luck

The test played 20 mixes at one start each, and wanted 17 to agree. At `a6789b72` 18 did. After links at rest began to share a heartbeat, 16 did.
In seed 1015 the full engine's first stage came 2 µs later, and its direct share went from 0.9212 to 0.9278, against the fast engine's 0.9209. In seed 1003 the flows' p99 went from 0.72 to 0.76 ms.
The first guesses, the balancer's new swaps and the link model's running sums, were wrong: builds with those changes alone gave the old figures.

Over eight starts both seeds agree, before the change and after it, and so does seed 1012, which missed in both. So the test now uses the manual's method: a mix that misses is judged by its means over six starts.
With luck taken out, it allows one miss in place of three.
