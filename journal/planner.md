# The planner

[A front with advisers](front-planner.md) has replaced this structure. The auction and the searches live on as advisers.

## Problem

Tens of thousands of circuits fall due each second, each should be placed well within a millisecond, and every
circuit that moves is dark for 10 ms. A planner that finds a better matching but moves more can carry less.

## What was read

Of the papers, only abstracts and the start of introductions; of the programs, their manuals and enough code to
run them. No code was taken.

| Source | Taken | Left |
|---|---|---|
| Towles and Dally, *Guaranteed Scheduling for Switches with Configuration Overhead* | Fewer configurations are worth some unused capacity | Decomposing a batch into a sequence of matchings: it assumes all ports stop together, and our matchings run side by side |
| Liu, Gong, Yang, Xu and Fortnow, *Better Algorithms for Hybrid Circuit and Packet Switching in Data Centers* (arXiv 1712.06634) | With partial reconfiguration, decide port by port | Scheduling a demand matrix known in advance |
| *FastReChain* (arXiv 2507.12265) | The aim of changing as few working links as possible, by short chains rather than a solver | Its bidirectional model; our circuits are directed, so the graph is bipartite and min-cost flow is an exact bound |
| DJ-Match and DyDJ-Match | The framing as k disjoint matchings. Their greedy with local swaps beat plain greedy by a point on skewed demand and nearly four on flat, which confirmed that trades were worth their cost | Maximising planned weight alone |
| GraST, `kdm` branch | Nothing | Streaming saves memory, which is not short here |

## Design

All four policies draft on one board, where each port is priced at what its pair would lose. A stage is the
difference between the draft and what was staged before, so moving a circuit twice within a stage is free, and
schedules, pins and faults are handled once. `adaptive` adds [chains](chains.md), trades and
[evidence](evidence.md), and visits only pairs whose demand or ports have changed.

## Against the baselines

Rehearsals at 512 ToRs, 2 s, one seed: p99 in ms, then direct share.

| Workload | `adaptive` | `greedy` | `helios` at 80 ms |
|---|---|---|---|
| `drift` | 12.4, 0.932 | 21.8, 0.912 | unmet, 0.688 |
| `noisy` | 12.4, 0.915 | 21.7, 0.892 | unmet, 0.667 |
| `ramps` | 25.5, 0.879 | 33.5, 0.859 | unmet, 0.644 |
| `bursts` | 13.6, 0.901 | 21.9, 0.884 | unmet, 0.667 |
| `drift` with ProjecToR's skew, 128 ToRs, 3 s | 21.9, 0.934 | 29.0, 0.919 | 91.4, 0.718 |
| `overload` | unmet, 0.823 | unmet, 0.788 | unmet, 0.615 |

`helios` on `drift`, by period: 20 ms gave 33.4 and 0.446; 40 ms, 53.2 and 0.647; 60 ms, 73.1 and 0.697; 120 ms, 0.687.
Its default is now 60 ms. In rehearsal `greedy` does best with an offset of 200 µs (21.5 ms); the default of 500 µs
leaves room for a real network.

**Overload misses its aim** of 7% below the exact bound: 0.823 against 0.896 is 8.2%. With a dark time of 0.1 ms an
earlier version reached 0.876, so the choice of circuits loses about 2% and dark time the rest. Fewer repairs lose more than they
save: about forty settings of gain, charge, chain length and trades all gave between 0.80 and 0.823.

## Against other solvers

4,096 ToRs, 16 spines, 131,072 pairs, one thread: `planner_bench`, and the others on the instances it writes. The
planner counts every pair and takes no evidence here. Quality is a share of the exact optimum. Times are the best of
three interleaved runs on a machine with a load of over 50 on 32 cores, where they varied up to 2.6 times.

| From cold | Skewed | Flat |
|---|---|---|
| `adaptive` | 99.14%, 70 ms | 98.29%, 74 ms |
| DyDJ-Match, greedy with local swaps | 99.20%, 506 ms | 99.24%, 345 ms |
| DyDJ-Match, edge colouring | 98.37%, 117 ms | 95.95%, 84 ms |
| DJ-Match, greedy with local swaps (one run) | 99.20%, 805 ms | not run |
| GraST `stk --dp` (one run) | 92.7%, 34 ms | not run |

| Skewed, 1/30 of pairs moving | Planned | Lit | Moves | Time a step |
|---|---|---|---|---|
| `adaptive` | 96.6% | 92.3% | 3,563 | 10.2 ms |
| DyDJ-Match, the best lit weight of eight settings (`dyn_greedy 1 1 1 + 0`) | 97.5% | 91.7% | 5,976 | 156 ms |

DyDJ-Match's step includes applying the changes, where its dynamic algorithms do part of their work. Its lit weight was
counted by a hook added outside the timed part.

The quality aims are met. **The speed aims are missed**: 10 ms a step against 1 ms, 15 times the peer against 50, and
from cold 5 to 7 times against 10. The profile is flat, and its hot instructions are loads: rows, waiting lists
and ports come to several MiB, in a cache shared with 31 busy cores. No quiet machine was to be had. On the same runs a
shift of 23,700 circuits took 11 ms, and a new leader's planner was ready in 3.4 ms.

Eight-wide 16-bit vectors, which every x86-64 has, serve the port queries. Scalar loops took 126 ms from cold, 12.6 ms a
step and 18 ms a shift, by the same best of three; the noise is as large as the difference, so this is only a hint. Wider
vectors were not tried, as one end's costs are only 32 bytes.

Later work on speed is in [the planner's CPU time](planner-cpu.md), with the peer's times on a quiet machine, which are
far shorter than these.

## What failed

- The first version searched as hard for a pair worth 2% of a link as for a full one, and retried failures each
  millisecond. A step took 70 ms or more, and one benchmark run did not finish in ten minutes. Searches are now bounded by
  what they can gain, and small pairs get chains and trades only while their sender's circuits are mostly drafts.
- Trades first scanned the waiting pairs of every neighbour, which was a third of a cold start. Bids replaced that.
- Without trades for small pairs the skewed cold start stopped at 98.6%.
- Every need in a shift was queued three times, once itself and once for each end that had come free. Waking only
  ends where a pair had been turned away took the rehearsed p99 of `shift` at 4,096 ToRs from 21.2 to 17.5 ms.
- Smaller stages were expected to help `shift`. A third of the work per stage made p99 29.8 ms against 21.2, since
  the planner then idles between stages; three times as much gave 20.8. So the work of a stage should outlast the
  gap between stages, and was doubled when that gap went from 200 to 500 µs. Rehearsals in these entries used 200 µs.
- Prefetching seemed to do nothing, because g++ had removed the calls. Once inlined it was faster in most paired runs,
  though within the noise.
