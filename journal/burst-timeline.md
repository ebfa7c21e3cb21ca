# Where a burst's time goes in the replicas

## The problem

With the new hosts and planner in place, a `shift` still took 20 to 21 ms at p99, against a bare loop's 16.2. The hop stamps said "queue 3.8, commit 2.4", and neither figure
could be explained: the planner's benchmark took 2.0 ms, and a sync 0.5. Several guesses had been timed whole, and each was lost in the noise.

## How I found out

Every thread of every process wrote its turns, messages, flushes and syncs to one shared file, with the monotonic clock. That gave a timeline of each burst. `perf record -e sched:sched_switch`
on the same clock said who ran in the gaps. The probes are in [paths/burst-trace.patch](paths/burst-trace.patch). It should have come before the guesses.

| Seen in a `shift` | Cause |
|---|---|
| A flush of 20 messages took 0.3 to 1.2 ms, and a burst has six | Each message woke a halted virtual core, at 15 to 50 µs for the sender. Sometimes the host then ran the woken core in the sender's place |
| A log's thread waited 0.1 to 0.8 ms to start | It shared the replicas' five cores, and those were applying or reading rows |
| The last stage held 15,000 of the 24,500 changes | The planner took all the rows that had come. So most of the burst was copied, synced and applied after planning had ended |
| Planning took 3.7 ms | The benchmark takes that too when the machine is busy. A virtual core is one thread of a real one, and the earlier 2.0 was of an idle machine |
| A review took 460 ns a row | g++ had left it out of line, outside the function that is cloned for AVX2, so it counted bits in software |

## What each change gained

p99 in ms, at 4,096 ToRs, on a 32-core machine that ran nothing else: four 2 s runs of each, in random order. All have the warm heap and the hosts' reports in pieces.

| Change, by itself | `shift` | Its `commit` hop | Kept |
|---|---|---|---|
| None | 17.4, 18.0, 18.5, 19.6 | 2.2 | |
| Replicas and switches poll for 2.5 ms after a large stage | 16.9, 17.2, 17.3, 17.8 | 1.5 | Yes. It costs 0.4 of a core on `shift`, and nothing between bursts |
| Two cores for the logs' threads | 17.3, 17.4, 17.7, 18.4 | 1.8 | Yes |
| Each log's thread on its replica's core, with a shorter time slice | 17.6, 17.9, 18.1, 19.1 | 2.0 | No |
| A stage every 1,024 rows | 17.5, 17.9, 18.0, 18.2 | 2.1 | Yes |
| The three that were kept, and appends sent before the prepares are made | 16.6, 16.7, 17.2, 18.5 | 1.3 | The fourth was not timed alone |
| The bare loop | 16.1, 16.1, 16.4, 16.5 | | |

On `squeeze` the four together gave 16.8, 16.9, 17.0 and 17.8, against 17.1, 17.1, 17.3 and 17.5.

Polling all the time had been tried, and gained nothing ([roofline.md](roofline.md)). Page faults then hid it, and that machine lost up to 14% to its hypervisor.

The review now gathers a sender's new costs in two vector registers, and compares them with the table once. `need_bench`, 63 bursts on a busy machine, tenth and sixtieth percentiles in µs:

| Review of a burst | Before | After |
|---|---|---|
| `shift` | 788, 1,197 | 506, 711 |
| `squeeze` | 595, 1,049 | 364, 527 |

Whole bursts differ twofold from run to run there, which hid this gain until each phase was timed apart. First fit and swaps have no such hot spot: their time is cache misses, spread over six tables.

## What gained nothing that could be seen

Two more series, of three runs and of six. One setting varied by 1 ms within a series, and by 3 on a noisier machine, so smaller gains would not show.

| Change, by itself | `shift` | `squeeze` | Kept |
|---|---|---|---|
| *Second series:* none | 16.9, 18.1, 18.4 | 18.8, 19.1, 22.9 | |
| The planner's heap is touched ahead | 17.2, 18.9, 19.2 | | No |
| That, and the forecaster's rows copied 256 to a turn | 16.4, 19.2, 20.1 | 17.5, 19.5, 21.2 | The slices, since they bound a turn |
| With those two: a stage every 700 rows; every 1,500 | 16.7, 17.8, 18.3 | 17.8, 18.0, 19.6 | No |
| With those two: ToR agents and the leader also poll after a large report | 18.0, 18.1, 18.7 | | No |
| With those two: the planner sleeps at once after a stage | | 17.1, 18.0, 18.2, at 0.7 of a core less | No: not timed on `drift`, which it should cost |
| With those two: `batch_us = 1000` | | 16.9, 16.9, 17.5 | No: it would add up to 0.5 ms to every need of `drift` |
| `batch_us = 250`, on `drift` | 12.2, 12.4, 13.0 for 12.2, 12.6, 12.7 | | No |
| *Third series, median and worst:* none | 17.15, 17.4 | 17.15, 18.9 | |
| Each log's thread on its replica's core, at batch priority | 16.45, 17.2 | 17.45, 22.0 | No: its hops were no shorter, and a busy program there would starve it |
| The logs may also use the replicas' cores | 16.9, 17.4 | 17.2, 20.9 | No |
| Pauses between polls, to spare the other half of the real core | 16.75, 17.8 | 17.05, 19.1 | No |
| Blocked needs are given up after 2.6 ms, even in a burst | 17.2, 18.1 | | See below |

The stages of 1,024 rows brought a fault of their own. A need whose receiver looks full waits for the row that frees a port, and was handed to the advisers after 2.6 ms. At 8,192 ToRs with 16 hosts
that row came later, and the `queue` hop reached 19.5 ms. Such needs now stay until the burst is over. With 8 hosts that costs time at 8,192 ToRs, 26.7 and 27.2 against 24.9 and 26.3, as they are tried again with each stage.

## Considered, and not built

- **Needs that evict go first.** Only they wait for the commit. But which needs evict depends on the order, and on rows that have not been read. By arithmetic, over 3% of the rest would still evict, which is more than p99 allows.
- **The command before the apply.** It would save 0.16 ms for a stage of 6,000 changes, and needs a flush from inside Raft's apply.
- **Direct writes to the log:** about 0.1 ms, by [commit-path.md](commit-path.md).

## What is left

One planner thread. It takes 3 ms for a `shift` and 2 to 3 for a burst of `squeeze`, and 8 at 8,192 ToRs, where its tables outgrow the cache. The bare loop is told only which pairs began and ended,
where ours reads whole rows and keeps prices. The next design to try is a second thread that reviews the senders' side of the next rows while the first places needs.
