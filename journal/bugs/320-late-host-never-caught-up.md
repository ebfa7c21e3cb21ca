# 320. An emulated host that fell behind never caught up

**Found by** a model that [timed the fixes](../cost-of-the-fixes.md) of 0.6.0. Those fixes caused it. The collapse is fixed; hosts still cost more than in 0.5.0.

**How it showed.** Live at 4,096 ToRs beside other programs, `squeeze` left thousands of needs unmet where 0.5.0 only slowed. Traffic reached the hosts up to 1.2 s late.

## Causes

None is in the controller. A host's emulator thread passes the feed on to its agent, so when that thread is late, demand is late. Pairs then lack circuits, and their traffic takes more frames.
A late host [sends coarser frames](../grain.md) to break that circle. But three kinds of work were not cut by that, and grew with the lag.

| Work | Why it grew | Fix | Counted, before and after |
|---|---|---|---|
| Finding a frame's round in `ByteTimeline` | It walked back from the newest round, for each round of each frame | It starts where the round is if none is missing, and else searches by halves | 1,001 and 2 entries, for bytes 1,000 rounds old |
| Charging a spread frame to each of the host's ToRs | A round's bytes come in frames from every rotor, and in more when senders are late by different times | The frames of a round are added up, and dealt out once a round and before flows get their room | 144,937 and 19,184 steps, with 32 rotors |
| Finding a relay to a host that some rotors have found quiet | Slots were tried in order, and 128 in a row end on the same rotor. With no rotor left, all 4,096 were tried, up to three times a frame | They are tried far apart, and not at all if an end has no rotor. Only a pair's own circuits are checked for broken links | 819 and 3 tries with 8 rotors of 32 left |

The last passes one host's stall of `quiet_after_ms` on to all the others. In one live run it took 22 of the emulators' 41 s.

Two smaller changes went with these, and were not measured alone: a receiver's book fetches all that it will read ahead of time, and a queue with no flows skips a split of its bytes.

## Figures

All are from one seed of `squeeze` at 4,096 ToRs, on 32 cores shared with builds and tests at a load average of 30 to 50. The three programs took turns. The machine was never quiet, so only large differences count.

| Processor time by `perf`, two runs, s | 0.5.0 | Before | After |
|---|---|---|---|
| The eight emulator threads | 10.5, 10.5 | 18.2, 19.1 | 13.9, 14.1 |
| Of that, receivers and their books | 0.6, 0.5 | 6.6, 6.8 | 2.2, 2.4 |

| Needs unmet, of 426,485 | 0.5.0 | Before | After |
|---|---|---|---|
| Those runs | 18, 3 | 2,418, 6,948 | 12, 5,930 |
| Beside six more busy programs, without `perf` | 0, 5,402, 0, 229 | 1,427, 19,354, 106, 406 | 0, 933, 0, 4,713 |

Rehearsed with a host paused for 400 ms, choosing paths took 0.2 s in 0.5.0, 2.1 s before and 0.7 s after. With no fault, the rehearsal's summary did not change.

## What was not the cause

Rehearsals at 1,024 ToRs, of 0.5.0 and this version. A cell is p99 in ms, or the needs unmet of 71,890.

| Guess | Experiment | 0.5.0 | 0.6.0 |
|---|---|---|---|
| Moves wait for room once the loop lags (57, 58, 174) | Planning 50 times slower | 39.3 | 39.6 |
| | Syncs of 5 ms, with 10 of jitter | 79 | 88 |
| Rows wait, or are dated too strictly (95) | Rows 20 times dearer, messages 5 times | 21.9 | 21.5 |
| | Hops of 1 ms, with 4 of jitter | 6,774 unmet | 10,473 |
| | Hops, syncs, rows and planning all slow | 5,621 unmet | 3,089 |
| One stall feeds the next in the controller | Every node paused at random for 4 to 120 ms, two seeds | 54, 62 | 54, 69 |

Pausing one role at a time showed no difference either.

Starved live runs had more elections than 0.5.0: 3.7 against 1.4 in the mean of nine. I suspected the loop's second read before a late tick (30). Without it, 32 pairs of runs had 41 elections against 65,
and did not plainly meet more needs. In seven gaps of 20 to 36 ms between a leader's turns, it had the processor for 3 to 7 ms, and the second read took 0 to 5. So that read stays.

## What is left

The emulators cost a third more than in 0.5.0, for their second book of downlinks, the timeline and the queueing delay. That does not grow with the lag, as far as the profiles show, but a starved machine is still too slow sooner.
At 256 ToRs on three busy cores, where the whole cluster costs about a tenth more, 4 of 14 runs left over 1% of needs unmet, and none of 0.5.0. At a load average of 90, both versions collapse at 4,096 ToRs.

**Cost.** Spread bytes are counted as delivered up to one frame period later. They still count in the round in which they were sent.

**Tests.** `tests/data_plane/late_host_test.cpp`, which counts work.
