# 243. `cluster init` put half of the demand-aware switches on one machine

**Found by** a model that tested the operator's tools.

## How it showed

Three machines had four such switches. The one with two stayed dead after a power cut. After the forced resume that `status` asked for, every request was refused.

## Cause

The placement left half of the switches, which is enough only until the first forced resume.

## Fix

The check asks `switches_needed`, as the leader does, for a generation after a forced resume. The manual says how to move a lost switch, which bug 246 made possible.

## Cost

A fabric of four demand-aware spines needs four machines. The lab now has four.

## Test

`Placement.LeavesAsManySwitchesAsAForcedResumeNeeds`, and `test_a_switch_that_was_lost_with_a_replica_is_moved_after_a_forced_resume`.

The script now stops at `init`, which refuses. With four machines its runbook ends with schedules accepted.

## What was not done

No placement helps a fabric of two such spines. If either switch alone were enough, the replicas that were given up could serve with one while the survivors served with the other.
`init` accepts such a fabric, as it does one of one spine, and the lost switch must be moved.

That argument holds only while the switches are the only witnesses. Two ways round it were weighed, and neither was built:

| Design | Finding |
|---|---|
| A collector or host as a third witness, asked only after a forced resume | Unsafe: `A_THIRD_WITNESS_ONLY_AFTER_FORCING` fails in `spec/forced.pml`. The replicas that were given up serve with one switch, and the survivors with the other and the witness |
| The same, with two of the three needed from the start | Safe, as the model with `SWITCHES=3` is. But a second role needs a fence on disk, `init` must find it a third machine, and every request of a cluster that was never forced depends on it |
| Half are enough again once both switches have kept the new generation | Does not help when the switch was lost before the resume, which is this bug. It would also let one emptied switch revive a given-up leader |

`test_a_fabric_of_two_switches_takes_requests_...` in `tests/e2e/test_machines.py` is expected to fail.
