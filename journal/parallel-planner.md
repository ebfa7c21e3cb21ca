# Planning on several threads

[A front with advisers](front-planner.md) has replaced the threads of this design.

## The problem

One thread planned for every ToR. A burst of `squeeze` at 4,096 ToRs took it 4 ms, and at 16,384 ToRs the rehearsed p99 was 59 ms.
Counting its work by kind showed that most was bookkeeping: rows, prices and sums. Chain searches were about a quarter of a burst.

## Options

| Design | Verdict |
|---|---|
| Threads that share the board under a lock for each ToR | Not built. Live plans would depend on timing, so the fault simulation would not run what ships |
| Planners that each own some spines | Not built. Each needs every row, which is most of the work, and a pair has few spines to choose from |
| **Rounds in which each part owns a shard of senders, and one of receivers** | Built. Plans are the same on any number of threads |
| Chain searches in parallel on a frozen board, checked and applied by one thread | Not built. By the counts it would gain 0.5 ms at 4,096 ToRs and 2 ms at 16,384 |
| Shards on other machines | Built; `planner-shards.md` has them |

Rows take two rounds: senders first, then what they left for their receivers. Placing needs takes one round for each shard, in which
part i serves the pairs from senders i to receivers i + round. No two parts then touch one ToR's side, except at the far end of an
idle circuit in the way, which is cleared in a last round.

That needed one change to prices. A pair's circuits all used to cost what its last one carried, so a port could cost nothing and
still need accounting when taken. Now a circuit that its pair has no use for is marked as such, and zero means idle.

## The wrong guess

I took the threads to make the burst path of `bursts.md` needless, and deleted it. Rehearsal, which charged for the slowest part,
put a shift's planning at 1.7 ms. Real cores disagreed. `planner_bench`, a shift of 16,000 circuits, three runs on 32 virtual cores:

| Threads | Until the first stage, ms | Work counted |
|---|---|---|
| 0.3.0's burst path, on one | 0.75 to 1.01 | |
| 1 | 7.1 to 10.0 | 454,000 |
| 2 | 6.7 to 8.8 | 247,000 |
| 4 | 4.8 to 5.7 | 139,000 |
| 8 | 3.4 to 3.6 | 86,000 |
| 16 | 3.2 to 3.8 | 61,000 |

A unit of work takes 21 ns on one thread and 41 on eight, as each receiver's cache lines move between cores every round. Doing a
tenth of the work beats sharing all of it. So the burst path is back, the threads do the accounts behind it and the bursts that it
declines, and rehearsal charges shared work double.

| Rehearsed on the far network, 4,096 ToRs, p50 / p99 ms | `shift` | `squeeze` |
|---|---|---|
| Threads alone | 19.0 / 21.5 | 15.0 / 20.9 |
| With the burst path as it was | 18.2 / 23.1 | 15.0 / 22.9, if allowed on a full fabric |
| And a ToR's later rows skimmed too | 18.2 / 19.4 | |

The second row's tail came from ToRs whose periodic report fell on the first, partial read of the burst. Their whole row came a
moment later and was not skimmed, so 2% of the needs waited for the accounts.

## Short of cores

With a fifth of the machine's time taken by its hypervisor, leaders lost 7 to 11 terms in a run of 3 s, where 0.3.0 lost up to 4.
From reading, two things make that worse. A helper thread that loses its core holds its round up. And news of a stale host made the
leader's loop wait for the planner, which is when it misses heartbeats. Such news is now queued, and the planner works alone for
a second after a helper has been 1 ms late.

## Live bursts got slower, and the cause is not found

Three runs in turn on a quiet machine, p99 in ms:

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| 0.3.0 | 15.7, 15.2, 14.9 | 20.4, 19.0, 22.1 | 20.7, 19.6, 19.4 |
| With all of this version's changes | 13.9, 14.7, 14.1 | 29.4, 29.3, 41.0 | 24.0, 24.3, 22.9 |

Rehearsal shows a gain on `squeeze`, so it misses the cost. On another machine, where 0.3.0 gave 16.5 to 17.3 and this version 22 to 27, no single
switch brought it back: one planner thread 23.5, no learning 21.5, no direct reports or shards 25.5, no prepares 24.9, all but the first together 27.7, naming pairs
only from a twelfth of a link 24.1 to 24.7, counters read every 500 µs 23.7, sweeps every 5 ms 24.4, and one session for all nodes 24.7 to 26.7.

What is known: hosts use 9 to 10 cores where they used 6 to 7; the leader's loop is busy for about two thirds of the time, much of it in system calls,
while the planner's thread works for a quarter; and a burst's stages leave 1.3 ms apart, some in bunches, from 2 ms after it begins. The next step is to
time a burst through the feeder, the host and the loop, or to bisect on a quiet machine.
