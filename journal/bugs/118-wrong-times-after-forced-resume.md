# 118. `schedule.jsonl` had wrong times after given-up replicas returned

**Found by** the checker of histories, with seed 72008.

## How it showed

323 stages stood at one instant, up to 2.6 s after their circuits were up.

## Cause

Stages are written in order of term and epoch, and their times never go back. A leader that had been given up committed a stage late, which sorted before all of the survivors' and pushed them to its time.
By reading, a stage that such a leader had lit could also be reported after later ones were written, and was then dropped unnoticed, since its epoch had been used again.

## Fix

A stage is left out if a later generation had begun before it, and no switch applied it. One that a switch did apply, and that comes too late to be written, is named as missing.

## Cost

None.

## Test

`ALateStageOfALeaderThatWasGivenUpDoesNotMoveTheOthers` and `NamesALitStageOfALeaderThatWasGivenUpIfItComesTooLate`. The cause was inferred from the record of that history; the race itself was not repeated.
