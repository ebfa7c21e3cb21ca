# 114. `compare` ranked wrongly (partly open)

**Found by** a model that tested the rehearsal commands, and partly known from the journal.

## How it showed

A schedule that was never finished passed, and was named best. A fabric that missed 77% tied with one that missed 5.6%.

## Cause

`passes` did not look at the warning that fails the command. Missed share was compared only between equal spine counts, to keep a fabric from winning by trading away rotors; that also
excused one that merely had fewer spines.

## Fix

An unfinished schedule does not pass. Missed share decides between any two fabrics. Only if the better one has fewer static or rotor spines must it lead by 10 points.

**Still open.** The ranking uses the model's queueing, which can be tenfold off the packet engine's; that waits for bug 116. And `helios` is charged about a quarter of the time that its planning takes,
which needs a measurement on a quiet machine.

## Cost

None.

## Test

`test_a_schedule_that_was_never_finished_does_not_pass` and `MissedShareDecidesAmongFabricsUnlessASmallGainCostsRotors`. Both scripts pass.
`test_the_queueing_that_ranks_candidates_is_that_of_packets` is expected to fail.
