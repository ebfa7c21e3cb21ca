# Finding a fabric's capacity in few rehearsals

The search now runs on the [fast engine](fast-engine.md), so the costs here are those of `--engine full`.

## Problem

A rehearsal of 1 s at 4,096 ToRs costs 5 core-seconds at the trace's own load and 14 near the limit, so a search to 1% has to
be sparing. The aim was five candidates in about a minute on 32 cores.

## Choosing the next load

I expected interpolation on the drop curve to halve the trials. It added to them. These are means for a candidate, over eight
generated shapes on three splits, at 128 ToRs and 0.6 s. The machine was busy, so core-seconds are good to about a tenth.

| Next load | A trial that drops too much | Trials | Run to the end | Core-seconds |
|---|---|---|---|---|
| Bisect the logarithm | Stops at once | 9.1 | 4.6 | 2.95 |
| From a failure at load s that dropped a share d, try s(1 - d); a power law once both ends drop | Stops at once | 12.7 | 4.0 | 3.21 |
| The same, less 0.3 √(d(1 - d)) for the bend of the curve | Stops at once | 11.4 | 3.8 | 3.18 |
| The same with 0.6 | Stops at once | 10.1 | 3.9 | 3.59 |
| With 0.3 | Stops after 30% of the trace | 9.8 | 3.8 | 3.29 |
| With 0.3 | Runs to the end, unless d is over 30% | 9.3 | 8.8 | 6.25 |

A trial that is stopped is stopped just as its buffers begin to overflow, so its share is far below the true one, and the
estimate creeps down from above. Letting it run gives a true share at twice the cost, and still no fewer trials, because
the curves have no common shape near 0.01%. On `uniform`, 6% more load took drops from 0.00003% to 0.09%. On `drift` they
stayed between 0.11 and 0.15% over 12% of load, and fell on the way. So drops are bisected, and the early stop is the saving.

Completion time is different: it grows about as the bytes do. A power law through the two ends needs four or five trials.

## What a trial leaves out

I planned a second, lighter driver with no recorder. A profile of `drift` at 2.3 times its load put recording and scoring at
about 8%. That did not pay for a driver whose answers could differ from `rehearse`, and that would check no promise. A trial is
an ordinary rehearsal that writes no files, and a test checks that its digest is that of the same trace scaled by hand.

Trials of one candidate run one after another, and the cores go to candidates and to threads within a rehearsal. Trying
several loads at once would make the answer depend on the number of cores, since the curves are not monotonic.

## Flows with no duration

They are never dropped, so the largest load within a limit on drops is infinite.

| Option | Why not |
|---|---|
| Answer "no limit" | True, and no use for the public traces, which are all flows |
| All done by twice the trace's length | A collective's trace has length 0, and a long trace would pass at twice the load that the fabric can sustain |
| A limit on p99 completion | Flows share fairly, so small ones stay quick while the few that hold most bytes fall behind for ever |
| A limit on the slowest flow | Chosen. The second that it defaults to is arbitrary, so every answer states it |

With any rows that have a duration, drops alone decide, unless a limit is given. A second, unasked limit would make the answer
differ from what the option `--max-dropped-share` says.

## More traffic can drop less

With the planner of 0.3.0, `warm` on 128 ToRs dropped 11% at 1.07 times its load, and nothing at 1.14, where its pairs passed half a link
and got circuits. With that of 0.4.0, a trace on 64 ToRs was carried at 1 and from 0.95 down to 0.94, but dropped 8.6 times the limit at 0.9. The search answered 1.

| Option | Outcome |
|---|---|
| Climb from a light load in small steps | About 60 whole rehearsals for each doubling |
| Try a fixed ladder below the answer | Ten more rehearsals reach only half of it, and the half is arbitrary |
| Go down the ladder until the fabric carries the load with no circuits at all | Chosen. Below that the policy cannot matter, and the trials with no circuits are stopped early until the last |

The edge is then bisected again below the lightest failure. On that trace it takes 20 rehearsals in place of 8, and answers 0.833. A hole
narrower than the ladder's 5% can still be missed.

The edge is ragged too. Sixteen ToRs in a ring, under `none`, dropped nothing up to 2.66 times 100 Gb/s, 9 to 77 MB from 2.67 to
2.72, nothing at 2.73, and ever more from 2.74. The search answered 2.65. My first test demanded drops at exactly 1.0101 times the
answer, and met such a hole. It now rehearses the load that the search found too large, and another 5% above the answer.
