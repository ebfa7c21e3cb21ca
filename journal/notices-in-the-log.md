# Notices in the log

## The problem

A sender wrote each notice to every replica, and replicas fetched from each other what they had missed ([that design](notice-delivery.md)). Nine
scripts showed it losing notices that were `done`, or bringing withdrawn ones back: bugs 21 to 25. They share one cause. There was an
acknowledgement, but no order and no majority. The history checker had passed it, as it excused every call that some voter had not answered.

## Options

Only the last was built, so the others have counts and no timings.

| Option | Cures | Verdict |
|---|---|---|
| Patch each gap: wait for the fetch at a restart, one message for a replacement, a larger store | 21, 22, 25 | Two senders still have no order, and nothing is on disk. Three such patches were there already |
| A version for each job, from the senders' clocks, and a majority's answers | 21, 22, 25, half of 24 | Clocks may be hours apart, so a later withdrawal could lose. `down` still loses everything |
| The leader numbers calls and relays them in memory | 21 to 23, 25 | A second replication protocol, with its own recovery at each election. It saves only the sync |
| A second log for notices | All | No stage ever waits for a notice's commit, though it does for the disk. But a second set of files, snapshots, members, forced resumes and clones |
| The one log | All | Chosen. Everything that keeps a schedule keeps a notice, and the fetching goes |

## The design

An entry is up to 1,024 rows of one call. Applying it decides the quotas and the repeats, from the log alone, so the leader checks nothing that could be
stale. The ledger is apart from operators' requests: it takes no revision, epoch, history line or remembered id, and no restore's guard sees it.

| Question | Tried or weighed | Chosen |
|---|---|---|
| A long call | Holding all parts back until the last, as for a schedule, needs room beyond the quota and a rule for abandoned ones. Programs also rely on `accepted` | Each part counts at once. A call remembers how far it has come, and a withdrawal overtakes it whole |
| Snapshots | A copy of 6.2 million notices is 200 MB on the loop. A pointer for each call could be millions of pointers | Sorted, shared runs of up to 1,024. Small ones are merged, so a snapshot copies some thousands of pointers |
| The forecaster | It works on another thread, and loading a snapshot into it at once would stall the loop | A queue, 5,120 notices a turn. `ready` waits until that is empty |
| The clock | The date trusts NTP, and the old design bore replicas 30 hours apart. "Starts in 40 ms" is wrong when the log is replayed | The log has its own clock. Followers read it from the leader ten times a second, and the next leader carries it on. Only after all were down at once does the date stand in |
| The fence | A round of the switches for each call would be 32,000 packets a second at 1,000 calls and 16 spines | Calls share a round, at most one in 250 µs times the spines. It runs beside the commit, and delays only the answer |

## Recorded schedules

The first version passed every test, and broke a promise that no test held with notices. A rehearsal with notices was recorded, and its schedule
rehearsed again. Of 8,288 circuits 3,132 differed, against none in 0.5.0. (About 460 differed only in the run's end, and do without notices too.)

| Cause | Change | Rows that still differed |
|---|---|---|
| A stage's sync waited behind a notice's, which the recording does not show | The stage is proposed only once such a write has committed, so the wait is in its time. Notices share a stage's write where they can, and keep 10 ms clear of a staged schedule's steps | 1,890 |
| The simulator charges 6 µs for each append, and for each message of the fence | Appends of notices are free there, as heartbeats are. A trace's player asks for no fence | Only the run's end |

## The full quota

With 6.2 million notices, five replicas and the default timeout, filling the quota and replacing 4,094 jobs twice caused 11 and 5 elections in two
runs. The machine's load average was 70, which was the first suspect. A profile of the loops showed two real stalls.

| Stall | Cause | Change |
|---|---|---|
| Up to 138 ms | The vector of jobs grew, and copied every job's notices, as a deque's move may throw. 0.5.0 had this too | It is reserved |
| 78 to 100 ms, on all replicas at once | What is logged while a snapshot is written is written again in one turn, and a large snapshot takes seconds | Past 2 MB of that, notices go at 50,000 a second |

Three more runs, at load averages of 100 to 150, had one election between them, whose cause is not known. In the one that was profiled, no loop was busy
for over 16 ms at a time. The first change has a test. The second has only this measurement, as the simulator charges nothing for a long turn.

A replica then holds 1.4 GB, and is back from a restart in 4 to 6 s.

## What it costs

Five replicas of 256 ToRs shared one disk, and a machine with a load average of 22 to 43. The rates are from `bench/notice_rate.py`.

| Rows a second | 0.5.0 | In the log, two runs |
|---|---|---|
| One file | 1,168,000 | 688,000 and 832,000 |
| HTTP, 10,000 rows a request | 1,048,000 | 636,000 and 672,000 |
| HTTP, 16 jobs, 1,000 rows | 844,000 | 721,000 and 680,000 |
| HTTP, 32 jobs, 200 rows | 144,000 | 146,000 and 139,000 |
| The leader's loop for a row of one file | 257 ns | 570 and 487 ns |

One caller that waits for each answer made 231 calls a second, which is the fence's 4 ms.

Retarget times come from rehearsals of 128 ToRs, as live ones on that machine varied more between runs than between designs. `drift` was played beside a
notice in every millisecond that asks for no circuit, which keeps the log nearly always busy.

| | p50, ms | p99, ms |
|---|---|---|
| No notices, and 0.5.0 with them | 10.84 | 11.45 |
| In the log, with them | 11.14 | 12.41 |

`training` with true notices has a ready share of 1 in both. The other cost is availability: notices now need what a schedule needs.
