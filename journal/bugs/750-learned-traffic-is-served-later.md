# 750. A cluster got slower once it had learned its traffic

**Found by** replaying one `squeeze` trace eight times through one cluster: p99 went from 22 ms to as much as 85.

**How it showed.** Five rounds of 1.5 s at 4,096 ToRs, 2.5 s apart, gave a p99 of 48 to 58 ms on a quiet machine, and left 128 to 203 needs unmet. All but 2 ms of the added delay was the wait for the planner.
A rehearsal at 256 ToRs showed nothing. At 4,096 it did, and so does one at 256 whose work costs 16 times as much, in 3 s.

**Cause.** The guesses were right, 999 times in 1,000. But they held the spare ports, and a third of the needs still found no circuit lit, mostly because their own guess had found no port.
The front took only spare ports. So those needs waited for the ledger and the auction, behind the work on the next guesses.

**Fix.** Three changes to the planner. These are the p99s in ms of the needs that were not lit already, rehearsed at 4,096 ToRs, without each round's first 100 ms.

| Each row adds to the one above | Round 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 13.7 | 19.8 | 19.4 | 31.1 | 20.1 |
| The front takes a guess's ports, alone or with a swap, when a burst's rows have come | 13.7 | 14.5 | 14.5 | 15.3 | 14.7 |
| But a pair that was guessed itself first waits 0.4 ms, as the other guess's traffic may be in the next row | 13.7 | 14.6 | 14.6 | 15.5 | 14.6 |
| Guesses that need a search wait, once for each sender, until all traffic is served | 13.7 | 14.7 | 14.7 | 15.3 | 14.7 |
| A guess causes no review unless its pair has unused circuits | 13.7 | 14.0 | 13.9 | 14.5 | 13.9 |

The fourth row gains nothing there, and nothing that three noisy live runs could show, so I nearly took it out. It matters only when the planner is saturated.
With work 40 times as dear at 256 ToRs, six seeds gave 18.5 to 28.1 ms with it and 23.7 to 37.3 without, and it won on each.

Fetching a guess's accounts ahead later took another 19% off `need_bench`'s `foreseen`, with the same plans.

**Live,** before that last change, four runs in turn with the old build: 20.1 to 22.5 ms, and 0, 0, 0 and 2 needs unmet. That counts the start of each round, when 41,000 needs come at once.
On a host that withheld cores, it was 23 to 44 ms and up to 38 unmet, against over 100 ms and 2,500 to 30,000.

**What is left.** In three last runs no need was unmet. Without their starts, the five rounds took 15.8, 17.1, 17.8, 23.1 and 18.4 ms at p99 of all needs, as medians. The fourth is the worst in rehearsal too, and I did not find why.
A need that is foreseen still takes twice the instructions, so at 4,096 ToRs repeated `squeeze` nearly fills the planner's core.
My first suspect, the forecaster, was not the cause, though it does grow: each replica's went from 0.25 of a core to 0.6 by the fourth round, and no further in the fifth.
Serving traffic before the guesses that fit, live, gave nothing that could be told from the noise.

**Tests.** `test_traffic_that_has_been_learned_is_served_about_as_soon`, which fails without the fix, and the count of instructions for `foreseen`.
