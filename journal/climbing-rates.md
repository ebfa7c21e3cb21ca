# Rates that climb in steps

## The problem

Pairs that reach their rate in four steps, 5 ms apart, took 27 to 35 ms at p99 live, where `drift` takes 12. Wide pairs, and lasting pairs among short ones, took 12 too.
Rehearsal showed 9 ms of `detect`. A meter takes a sample at once only for a large change, and within 20 ms of the last only if the rate doubles or halves. That keeps jitter cheap.
But a climb's third step then waited for the next periodic sample, though the estimate would have believed it at once.

## Options

Rehearsed at 256 ToRs, one seed each: p99 in ms, and missed share.

| While every step has been up, also sample | Four steps | `ramps` | `noisy` | `bursts` |
|---|---|---|---|---|
| Nothing more | 19.3, 5.27% | 19.3, 4.98% | 12.0, 3.78% | 16.1, 4.29% |
| A rise of an eighth of a link over the estimate | 11.4, 3.88% | 18.6, 3.90% | 12.0, 3.77% | 16.5, 4.29% |
| **A rise that calls for another circuit** | 11.4, 3.93% | 13.2, 3.59% | 12.0, 3.77% | 16.5, 4.29% |

I tried the size of the step first. But the step that crosses the threshold can be of any size, and those of `ramps` are often small. Moves a need changed by 0.004 at most, and `drift` not at all.
Jitter ends a climb with its first step down, so it costs few more samples.

Live at 4,096 ToRs, p50 fell from 13.7 ms to 11.2, but p99 only to 25 to 29. What is left is in `report_and_plan`, at 14 to 19 ms.
That is probably the start. All the first pairs climb together, so their needs fall after time zero and are timed. A rehearsal at that size gives 17.7 ms, and 11.3 without its first 100 ms. The live runs were not scored that way.

`CounterReads.EveryStepOfAClimbIsReportedWithinTwoReads` holds this.
