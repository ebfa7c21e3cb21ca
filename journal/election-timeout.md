# The election timeout

## The problem

A leader that is paused or cut off breaks no connection, so only `consensus.election_timeout_ms` finds it, and no circuit
is planned meanwhile. Every need should still be met within 100 ms. A short timeout, though, deposes a leader that was
only waiting for a core.

All figures are from `bench/measure.py` on `drift`, with five replicas, the timeouts alternating on each seed, and one
value a run. Live runs had 512 ToRs, on a 32-core machine shared with builds (load average 110 to 235).

## Failover

The longest retarget, in ms, among needs that start in the 300 ms after the leader is paused. It includes the 10 ms dark
time. Every run had exactly one change of term, and met every need. The live runs had priority over the builds.

| Timeout, ms | Rehearsal, 4,096 ToRs | Live |
|---|---|---|
| 10 | 23.1, 23.0, 23.0 | 26.6, 27.8, 31.5 |
| 20 | 33.3, 33.2, 33.2 | 36.4, 38.2, 37.3 |
| 30 | 43.9, 43.5, 43.5 | 47.7, 47.4, 47.8 |
| 60 | 74.5, 74.2, 74.1 | 80.1, 78.7, 79.6 |

That is the timeout plus 13 to 15 ms in rehearsal, and plus 16 to 22 live.

## Needless elections

Changes of term in live runs with no fault. Rehearsal cannot tell, since no process there waits for a core.

| Timeout, ms | Enough cores, 4 s | Saturated, 3 s | Starved, 5 s |
|---|---|---|---|
| 10 | 0, 0, 0 | 6, 1, 9 | 47, 72, 51, 51 |
| 20 | 0, 0, 0 | 0, 0, 0 | 21, 23, 31, 24 |
| 30 | 0, 0, 0 | 0, 0, 0 | 19, 14, 14, 11 |
| 60 | 0, 0, 0 | 0, 0, 0 | 1, 0, 0, 8 |

- *Enough cores*: priority over the builds, on all cores. The cluster uses about 7.5, and p99 was 15 to 21 ms.
- *Saturated*: the same on 4 cores. The median retarget was 49 to 85 ms, at every timeout.
- *Starved*: no priority, on the 20 cores that the builds used. Most needs went unmet, at every timeout.

## The choice

The default stays at 30 ms. At 10, the cluster's own load is enough to cause elections. At 60, one election uses 80 of the
100 ms, and its calm shows only on a machine too starved to meet needs anyway. 20 was as calm as 30
until starved, and fails over 10 ms sooner, so it suits dedicated machines. But these runs last seconds, which says little
about rare stalls, and 30 already meets the goal twice over.

## Noticing sooner

That left the longest wait at 46 ms on one machine, against a goal of 35, and needs unmet on 128 machines. The table above rules out
simply halving the timeout. A paused leader and a stalled one look alike, so any gain has to come from knowing when a stall is unlikely.

Five replicas ran in virtual time with a proposal every 2 ms, while each was stalled by a script. *Recorded* is a minute of the delays of
five small processes on a 32-core machine with a load average near 60. The others are ten minutes of stalls from a Pareto law (2 ms at least,
exponent 1.5, 400 ms at most), at a rate for each replica. A cell is the number of elections.

| Design | Recorded | 0.1 a second | 1 a second | 10 a second |
|---|---|---|---|---|
| Fixed, 30 ms | 0 | 0 | 7 | 89 |
| Fixed, 15 ms | 3 | 2 | 25 | 289 |
| Fixed, 12 ms | 3 | 4 | 31 | 421 |
| Three times the longest recent silence, from 12 to 30 ms. Any silence past the timeout restores 30 for ten minutes | 0 | 2 | 9 | 89 |
| The same, but only an election restores it, and only the replicas that saw why | 0 | 3 | 13 | 85 |
| The same, and leaders pass that on (taken) | 0 | 2 | 9 | 89 |

So it is not free: it costs up to two more elections in ten minutes, where stalls are too rare to warn of each other. And it gains nothing
on a machine that stalls often, where it ends up at the full timeout. The first adaptive design was as calm, but one slow moment while a
cluster starts would have turned it off for ten minutes.

The short timeout applies only once the log has grown for 300 ms without a lull. The first version used it always, and deposed an idle leader that
blocked for 20 ms, which gained nobody anything. The start of a burst is also when a leader is most likely to stall.

Starting the pre-vote early, to hide its round trip, was considered and not built. A word from the leader already cancels a pre-vote under
way, so that is only a shorter timeout by another name.

Rehearsed at 4,096 ToRs, with the fault at 1.2 s. A cell is the longest wait in ms of needs from 20 ms before it to 300 ms after, on `drift` / `squeeze`, from one run each.
On `drift`, a leader that was cut off gave the same figures as a paused one.

| Leader | Defaults | `bench/far.toml` | `bench/128-machines.toml` |
|---|---|---|---|
| No fault | 23 / 25 | 26 / 50 | 59 / 48 |
| Paused, fixed timeout | 46 / 48 | 2 / 9 needs unmet | 1 / 2 needs unmet |
| Paused | 28 / 41 | 60 / 71 | 74 / 88 |
| Killed | 17 / 25 | 32 / 38 | 36 / 42 |
| Stopped on purpose | 17 / 26 | 32 / 38 | 37 / 52 |

With jitter the successor was elected after 47 ms, not 31: the leader had been late, and the timeout was still raised. With the fault at 3.2 s it took
45 and 31 ms, and the longest waits were 89 and 70. What follows an election, 15 to 45 ms, is the dark time and the new planner's backlog.

Live, on `drift` at 512 ToRs with the fault at 4 s, on the 32-core machine at a load average of 24 to 38. No run had a needless election or an unmet need.

| Leader | Longest wait, ms |
|---|---|
| Paused, fixed timeout | 48.5, 53.1, 49.5 |
| Paused | 30.1, 32.0, 28.0 |
| Killed | 24.6, 28.4, 25.1 |
| Stopped on purpose | 19.5, 18.5, 19.2 |

## Handing over

A leader that is told to stop sends its whole log, names the follower that is furthest on, and stops appending. That follower stands at once, and the
others do not wait out their loyalty. The old leader stays to vote, for 250 ms at most. In rehearsal this is no quicker than a kill, since there a dead
process's connections close at once. Live it is 5 to 10 ms quicker, probably because the kernel closes them only after it has torn
down the process. It also keeps the old leader's vote, which a bare majority needs.

## At 4,096 ToRs

Live on `drift`, the longest wait was 64 ms after a pause and 70 after a kill, each with a second election. The new leader's first turn built the planner and took 20 ms,
and the followers still used the 12 ms that its predecessor had earned. A new term now starts with the whole timeout. With that and the front planner, on a noisy host and from one run each,
it was 42 ms after a pause and 48 after a kill, with no second election; on `squeeze`, 66 after a pause.

In that kill the successor was elected by the timeout, before any peer had logged a broken connection. When the connections do break first, they break one by one, and a voter
that had not yet seen it refused the first request for 5 ms. The candidate now asks again every 0.6 ms for that long.

On `squeeze` beside six busy programs and a load average of 50 to 67, two runs in turn had no election, against 16 and 8 for 0.3.0. That is mostly the lighter loops, not the timeout.
Under the same load, a pause cost 103 ms and one needless election.

## Where the rest of a failover went

Stamps in each step, live on `drift` at 4,096 ToRs, in ms. One or two runs each, on hosts of differing noise.

| Step | Before | After | What changed |
|---|---|---|---|
| The old leader sends its hand-over | 1.3 | 0.2 | It freed its planner first |
| Pre-vote, vote, and the first commit | 2 | 2 to 3 | Nothing: two syncs and three round trips |
| The switches answer | 1.5 | Hidden in part | The planner takes its rows meanwhile |
| Building the planner | 6 to 8 | 1 | Every replica keeps one built, and fills in only the wiring |
| From the first commit to the first stage | 10 to 13 | 3 to 6 | |

| Way to have a planner ready | Verdict |
|---|---|
| Huge pages | Building still took 4 ms or more |
| Followers feed one all the time | Not built: about a fifth of a core on each, to gain 2 ms |
| Start one at the first sign of silence | Not built: the log may still change the wiring, and a kill gives no warning |
| **Allocate ahead, and fill in at the election** | Taken |

Building had hidden a race: a burst of rows starts the planner's thread, which could now have planned before it had the pins. It plans only once it has been asked.
Two hand-overs then lost 2 to 3 ms just before the first plan. All replicas on one machine share the planner's core, so the old leader's unused planner is now freed elsewhere.
That was not timed alone.

**A new planner misjudged what it inherited.** Rehearsed `squeeze` had a longest wait of 44 ms after a hand-over, against 27 with none, some 40 ms after the election. Pairs that ended
soon after it seemed to have lived only that long, so their senders' needs counted as too short to evict for. With their age unknown, it is 29.

**Noticing sooner, again.** Five replicas in virtual time for ten minutes, with Pareto stalls as above, and the leader cut off every 10 s. A cell is the needless elections, then the median ms to elect.

| Design | No stalls | 0.02 a second | 0.2 | 0.4 |
|---|---|---|---|---|
| Fixed, 30 ms | 0, 31 | 0, 31 | 1, 30 | 4, 30 |
| As it was | 0, 13 | 1, 31 | 3, 30 | 5, 30 |
| A floor of 8 ms, not 12 | 0, 9 | 1, 31 | 3, 30 | 4, 30 |
| Twice the longest silence, not three times | 0, 13 | 1, 31 | 3, 30 | 4, 30 |
| Forget a silence in 1 s, not 5 | 0, 13 | 1, 31 | 3, 30 | 4, 30 |
| Ignore silences in which the follower itself stalled | 0, 13 | 1, 31 | 3, 30 | 4, 30 |
| Ask the voters again every 0.6 ms for a heartbeat (taken) | 0, 13 | 1, 31 | 3, 30 | 5, 30 |

Wherever there are stalls, the ten wary minutes after one needless election decide everything, and no tuning matters. The floor of 8 was left: it is only 3 ms over the heartbeat.
Asking again gains nothing here, but one live run lost 5 ms to a voter whose timeout was longer. Live timeouts of 13 to 17 ms seemed to be left over from the handshakes at boot, so
silences in a replica's first 300 ms no longer count.

A killed leader's connections close only after 9 to 12 ms, when the kernel has freed its memory, so a kill is hardly quicker than a pause. A second process that shares the memory should put that off.
Its only trial met a starved host, and showed nothing. It was dropped, as it would also double each replica in `ps`.

| Longest wait, ms, on a quiet host | `drift` before | After | `squeeze` before | After |
|---|---|---|---|---|
| Paused | 41 | 28, 28 | 59 | 48 |
| Killed | 39 | 28, 24 | | 36 |
| Cut off | 42 | 28 | | 42 |
| Hand-over | 26 | 22, 18 | | 31 |

The host was noisier before, and the loop has gained elsewhere too. On `squeeze` the p99 of those needs is 27 to 31 ms, and 18 after a hand-over. Its longest waits are for ports, as they are with no fault.
Beside six busy programs, two runs of `squeeze` had no election, against 0 and 1 for 0.3.0.
