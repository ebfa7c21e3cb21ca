# Jobs

**Problem.** Buyers ask for a training job's iteration time. Rows with fixed starts cannot give it, as a slow transfer must delay all that follows.

## Design

- A job is a trace whose rows wait for others. The fast engine plays it, and writes the trace as it happened, so the scorer, the full engine and live replays needed no change.
- A collective is one row, expanded when it starts. A job of 65,536 ranks is then a small file.
- The engine cannot go back, and by itself finds a flow's end some 20 ms late. So the player works out the earliest that a row could start, ends a window there, and looks again.
  Exact looks made an incast of 1,000 awaited flows take over 45 s. At crowded ToRs they are now gathered, which takes under a second, and can start a row late by 1/64 of its wait.
- A busy link model solves two to four times within a typical flow, and least often in large fabrics. Varying that found [bug 591](bugs/591-jobs-outran-the-link-model.md), by which large jobs were up to 22% too quick. The figures of each rate of solving were not kept.

To measure the error that remains, we replayed `played-trace.csv` in the full engine, and compared the mean time that a ToR took over a step:

| Job, on the default fabric | Fast engine | Full engine |
|---|---|---|
| `dense`, 512 ToRs | 456.0 ms | 458.4 ms |
| `dense`, 4,096 ToRs | 468.5 ms | 471.2 ms |
| `experts`, 512 ToRs | 21.2 ms | 20.2 ms |

`experts` was not compared at 4,096 ToRs. At 512, on duplex switches, over half of its rehearsal goes to the solver of the static spines.

## What the figures say

The manual has the table from `bench/jobs.py`. The workloads are worked out from models' dimensions, and not recorded.

- A ring's peers never change, so a fixed wiring is as good as a controller, and better by one dark time: 1,550 against 1,559 ms. With `--announce`, the controller also takes 1,550. That is all that notices gain there, and training frameworks send none, so it is off by default.
- The mixture of experts has phases with different peers, and there moving wins by 11%. The fixed wiring is a greedy one, by bytes, so a better one may narrow that.
- On duplex switches in two stages, 21 to 34% of the bytes have their own circuits, where 35 to 48% do on the default fabric, and all three jobs are slower than with rotors in those spines' place. A one-way ring fills only one direction of a duplex circuit; we did not measure how much of the loss is that, and how much the cabling.

## Speed of the offline commands

Core-seconds on a busy machine, one run each, on inputs made for this table.

| Command | Small | Large |
|---|---|---|
| Import from nfdump | 1,000 records: 0.01 | A million: 1.7 |
| Import from AICB | 128 ranks: under 0.01 | 65,536 ranks, 1,000 layers: 1.2 |
| Import from Chakra | 800 nodes: 0.01 | 6.4 million: 3.2 |
| `trace stats` of rows that wait | 1,000: 0.02 | A million: 1.8 |
| Tiling those | 0.02 | 2.1 |
| `rehearse` of those | 0.09 | 100,000: 9.4 |
| `compare` and `capacity` of those | 0.43 and 17 | Not run |
| `fabric check`, `fabric cabling` | 64 ToRs: under 0.01 | 32,768: 0.5 and 0.6 |

`capacity` is dear because it grows those flows until a job takes a second more, and the cost of flows follows their time. Files past the limits on flows and on steps were refused within 0.1 s. One kind was not: [bug 593](bugs/593-repeated-tors-escaped-the-limit.md).
