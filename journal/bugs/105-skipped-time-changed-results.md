# 105. Skipping idle time invented drops and hid circuits

**Found by** a model that tested the rehearsal commands.

## How it showed

A day of 35 MB bursts, 2 s apart, dropped 14.6%. And 40 bursts of 10 MB in 1 ms had 85% of their bytes on a circuit, where 43,200 of them had none.

## Cause

Light traffic is played close together. The gap allowed for a flow's time to drain, but took a stream to be over at its end, though a brief one can leave a queue.
And the only check of "light" was that the crowded run lit no circuit. The forecaster learns bursts that repeat, but not at a distance of a millisecond, so the crowded run
passed its own check.

## Fix

A light stream is given time to drain as a flow is. Traffic is not played close together if some pair has three bursts above the planner's threshold within the forecaster's memory.

| Option for the second | Outcome |
|---|---|
| Call only 100 µs of a link light | Safe, but a day of 5 MB bursts that teach nothing would be played in full |
| Rehearse the first minutes in full, and look for circuits | Misses a job that starts later, and doubles the time at 4,096 ToRs |
| Look through the trace for what could be learnt | Chosen. One pass, and it errs toward playing in full |

## What went wrong on the way

My first two tests passed on 0.5.0. With 30,000 bursts the gaps were still long enough, and bursts of 50 MB got a circuit even when crowded, which made the old code fall back.
`TrafficThatGetsCircuitsIsNotTakenForLight` now turns learning off, so that it still reaches that fallback.

## Cost

A day of bursts that can be learnt is played in full: about 12 ms for each second at 8 ToRs.

## Test

`test_bursts_that_are_played_close_together_do_not_pile_up` and `BurstsThatCanBeLearntAreNotPlayedCloseTogether`. The script passes.
