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

## Agreement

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

## Speed: no target is met

| Case | Full | Fast | Target |
|---|---|---|---|
| `drift`, core-seconds a second | 7 to 9 | 2.0 to 2.4 | 0.6 |
| `squeeze`, core-seconds | 12.4 | 4.2 | |
| `shift`, core-seconds | 3.9 | 1.4 | |
| An hour of 2 million flow records | | 80 core-seconds, 95 s on 2 threads, 132 MB | 60 s on 16 cores |
| Facebook's hour, core-seconds | 140 | 25 | 5 |
| 100,000 random flows, seconds | 1.8 to 3.3 | 1.1 to 2.0 | An eleventh of the full engine's |
| `capacity`, `squeeze`, 512 ToRs, core-seconds | 230 | 54, or 75 with confirmation | |

The hour of records was not run on 16 cores. Ten minutes of `drift` on 32 cores and Facebook's capacity sweep were not measured.
The profile is flat. Prefetching was expected to help, and gave little.
