# 243. After a forced resume, the loss of half of the demand-aware switches stopped requests

**Found by** a model that tested the operator's tools.

## How it showed

Three machines had four such switches. The one with two stayed dead after a power cut. After the forced resume that `status` asked for, every request was refused.
A fabric of two does the same on any number of machines.

## Cause

Half of the switches were enough only until the first forced resume. The survivors then needed more than half for good, so that the replicas which were given up could not serve with the other half.

## A fix that was undone

More than half seemed to be needed only once: when that many have the new generation on disk, no earlier one can find half again. The log records that moment, and for an hour half were enough after it. `spec/forced.pml` held.

But then one switch of two that is put back from a copy lets a given-up *forced* generation serve while the other is silent, and what it confirms is lost. Before, that generation needed both.
A stop is better than a loss, so the rule is back as it was. The first generation has that hole anyway, though now only for a switch that is rolled back with its whole disk (bug 3166).

## Switches that are lost before the resume

No fix is possible without the operator's word that they will never run again. The survivors hear the same whether that half is dead, or is cut off with the old replicas and serves them, as promise 4 says it must.
Moving the switches' processes is that word.

The manual says how to move the lost switches, which bug 246 made possible. Requests are then taken again.

`cluster init` first refused to put half of the switches on one machine. That was undone: four spines on three machines is an ordinary set-up, which 0.5.0 took, and it survives the loss of any machine
until a resume is forced.

## What was tried

Any set of switches that is enough to begin a resume must overlap every set that was enough before. While any half is enough before, no half can be enough after.
So each design either is unsafe, or takes something from clusters that were never forced. The macros are those of `spec/forced.pml`.

| Design | Finding |
|---|---|
| After a forced resume, half are enough if one of them is a chosen switch | Unsafe: `A_TIE_BREAKER_ONLY_AFTER_FORCING` fails. The replicas that were given up serve with the other half |
| The same from the start | Safe, as such sets overlap. But promise 4 would no longer hold for any half. A fabric of two would stop whenever the chosen switch is down or drained, and one of four whenever it and one more are |
| A collector or host as a third witness beside two switches, asked only after a forced resume | Unsafe: `A_THIRD_WITNESS_ONLY_AFTER_FORCING` fails |
| The same, with two of the three needed from the start | Safe, as three switches are. But a second role needs a fence on disk, and a machine apart from the switches, and a cluster that was never forced would stop without it and one switch. Not built |
| Half are enough again once most have kept the new generation | Built and undone, as above. No help when the switches were lost before the resume |
| A resume names switches as gone for good, and counts only the rest | Safe only if they never run again with their folders, since the replicas that were given up need just those. Whoever can promise that can start their processes on another machine today, which takes requests again and keeps the spines too. Not built |

## Tests

`test_a_switch_that_was_lost_with_a_replica_is_moved_after_a_forced_resume` in `tests/e2e/test_machines.py`. `test_a_fabric_of_two_switches_takes_requests_without_one_after_a_forced_resume` and `TwoSwitches.OneIsEnoughForAResumeThatTheOtherNeverHeardOf` are expected to fail.
