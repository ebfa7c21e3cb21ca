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
