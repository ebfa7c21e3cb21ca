# The planner's CPU time

## Problem

Live on a quiet machine, `squeeze` had a p99 of 64 ms and `shift` 62 ms, where rehearsal showed 15.5 and 17.7. Rehearsal
charges 20 ns for each unit of work that the planner counts. Timing the calls showed that the planner really took five
to seven times that, on a loaded machine, and that half of it on `squeeze` went into taking rows and lit circuits, which were
charged little or nothing. A sixth of `squeeze`'s needs come in bursts of 9,000, so its p99 is the time to work off a burst.

## Method

The rows of a 1.5 s rehearsal at 4,096 ToRs were recorded and fed to a planner in steps of 500 µs, with each circuit
confirmed 12 ms after its stage and 384 KiB of other memory touched between steps. The figures are the thread's CPU time
in ms. The machine had a load of 50 to 170 on 32 cores, and the same program took up to 1.7 times as long on one core as on
another, so only large differences mean anything.

| Change | `squeeze` | `shift` | `overload` | Kept |
|---|---|---|---|---|
| Before | 673 | 239 | 1,922 | |
| Rows and confirmations in batches of 32, prefetched in passes; small changes of rate ignored; one table for what was staged and when | 346 | 107 | 1,227 | Yes |
| No paid chain sought before a need is proven; deeper searches follow only drafts; trades priced on their lane | 304 | 107 | 914 | Yes |
| The planner as one translation unit, against 290, 99 and 979 in the same run | 270 | 97 | 864 | No: within the noise |
| The same at `-O3` | 299 | 98 | 976 | No |

Counters said where the searches went. On `squeeze`, 79,000 chains were found for 30,000 that were made, because the rest
had to wait for evidence and were then sought again; search steps fell from 606,000 to 185,000. On `overload`, 418,000
trades were tried out for 46,000 that worked; choosing the circuit to drop by what holds its lane at the two roomy ends
cut the tries to 90,000, with 48,000 working.

In one live run of `squeeze` after both changes, on the loaded machine, the planner took 0.28 of a core.

The units of work were then raised to follow these timings, most for searches and trades. They now come to 91%, 87% and 73%
of the time taken, and the rehearsed p99 of `squeeze` is 18.1 ms and of `shift` 23.1. Stages that work off a backlog were made
three times as large, to spread the fixed cost of a stage; that was reasoned, and not measured on its own.

## The benchmark did not gain

Two rounds on one core, each running the planner before, the planner after, and DyDJ-Match. Quality is unchanged.

| ms | Before | After | DyDJ-Match |
|---|---|---|---|
| A step, skewed | 6.7, 6.7 | 7.1, 6.2 | 131, 128 |
| From cold, skewed | 62, 62 | 61, 54 | 568, 432 |
| From cold, flat | 86, 64 | 67, 68 | 445, 280 |

Its loop has the caches to itself, so there were few misses to overlap. A step is 20 times as fast as the peer against an aim
of 50, and a cold start 4 to 9 times against 10. A step of 1 ms would need another interface: it is handed some 3,600 whole rows
of 32 pairs, and copying them in is the largest item in its profile.

## A third of the work for each circuit

Sharding the planner by spines looked like the only way on, until a count of instructions, which a busy machine does not
disturb, showed 4,300 for each circuit of a `shift`. Little of that was planning.

| Where it went | Change |
|---|---|
| A heap block for each row, at each hop: `operator new` was 6.5% of the replicas' time | Rows travel in two flat arrays |
| Rows were kept sorted, so each was copied and merged | A pair keeps one slot for life, found by a vector compare |
| Every pair entered the waiting lists of both ends, and left them a moment later | A pair is listed only once it is turned away |
| Every need went through the priority queue, and came out with its row cold | Needs that compete with nobody are met in the order of their rows |
| Displacing an idle circuit repriced both its ends | A short path for circuits that cost nothing |
| Two halves of 8 lanes for each query | One vector of 16 where the processor has AVX2, chosen at run time |

That left 1,600 instructions. `planner_bench`, on a quiet Zen 5 core, with quality unchanged:

| ms | Before | After |
|---|---|---|
| A shift of 23,700 circuits | 7.1 | 2.3 |
| A step, skewed | 4.3 | 2.1 to 2.3 |
| From cold, skewed | 37 | 24 |
| From cold, flat | 42 | 26 to 30 |

Live, the p99 of `shift` went from 40 to 46 ms to 27 or 28, and that of `squeeze` from 33 to 36 to the same.

**The ratio to DyDJ-Match fell, though we got faster.** On a quiet machine its step takes 31 ms, not the 130 above, and its
cold start 103 ms. A loaded machine had slowed it four times and us 1.6 times, so the earlier 20 times was too kind; it was
really about 7.

## Late news

With each host's rows delayed by up to 10 ms, out of step with the others, and confirmations by up to 10 ms, the wait from
a row to the stage that serves it on `squeeze` had a p99.9 of 3 ms and a maximum of 12.5 ms, against 2 and 12 with no delay.
Busy circuits broken rose by a tenth. So late news was not the cause of the long tail, as I had suspected.

## `overload` again

At 512 ToRs the direct share is 0.823 against a bound of 0.896, and none of these reached the 0.833 aimed at.

| Tried | Direct share | Moves per need |
|---|---|---|
| Defaults | 0.8231 | 1.39 |
| No trades | 0.8168 | 1.25 |
| Ties between spines broken by a hash of the pair, against 0.8225 before the changes above | 0.8228 | 1.40 |
| No trades for a pair that has just lost a port to another | 0.8225 | 1.39 |
| With that, six other settings of gain and chain charge | 0.8157 to 0.8224 | 1.24 to 1.66 |
| With that, a threshold of 1%, so that idle ports serve the smallest pairs, which the bound counts | 0.8256 | 1.93 |

To see whether any better guess could close the gap, the planner was given the true remaining life of every need to rank by.
That gave 0.824. So did limits on the age of needs that may pay for a move, penalties for crowded ends, more or less evidence,
and lifting the caps on staging. The bound has no dark time and no lanes to match up, and what is lost to those does not seem
to be a matter of choosing better.

## Baselines

Rehearsals at 4,096 ToRs, 1.5 or 2 s, one seed: p99 in ms, then direct share. The baselines ran before the units of work were
raised, which favours them. On `uniform` no policy lit a circuit.

| Workload | `adaptive` | `greedy` | `helios` |
|---|---|---|---|
| `drift` | 13.1, 0.924 | 22.2, 0.905 | unmet, 0.637 |
| `noisy` | 13.3, 0.909 | 22.3, 0.888 | unmet, 0.629 |
| `ramps` | 26.5, 0.875 | 33.9, 0.858 | unmet, 0.611 |
| `bursts` | 14.4, 0.895 | 22.4, 0.879 | 98.3, 0.613 |
| `drift` with ProjecToR's skew | 22.3, 0.927 | 27.7, 0.910 | 77.8, 0.688 |

`helios` now solves in bounded steps, since a whole solve kept the leader from its heartbeats. Its work is still charged at
less than it takes (a quarter, on the loaded machine), so rehearsal favours it. On `drift` at 4,096 ToRs periods of 40, 60 and
80 ms gave direct shares of 0.593, 0.637 and 0.623. One live run on the loaded machine made 19 stages with no election, and
reached 0.393. `greedy` now plans again for rows that come late in a round. In rehearsal
that changes nothing, and offsets of 200 and 500 µs gave the same p99 of 22.2 ms.

## Wrong guesses

- Huge pages for the benchmark's heap gained nothing.
- Prefetching the waiting lists, the top of the benchmark's profile, gained less than the noise.
- The slot that stands for "no such pair" was the last of a row, on a cache line that nothing else touched. Every miss loaded it.
- Returning a small `std::optional` looked free. It was written in two parts and read in one, which stalled each call.
