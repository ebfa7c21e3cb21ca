# 117. A recorded schedule did not give the same circuits

**Found by** a model that tested the rehearsal commands.

## How it showed

A live recording left out a pin that was lit before it. And the recording of the manual's own plan removed a circuit 476 µs sooner than the plan had.

## Cause

Stages from before the trace were left out, with all that they had made. For the second, the recordings are the same, but a plan's step is logged as a target before its stage is, and that stage's commit waits
for the target's sync. A recorded stage has no such entry ahead of it.

## Fix

The recording begins with one step at time zero, of the circuits that the run inherited.

A planned stage is now proposed only once the target entries ahead of it have committed, as it already was for notices, so the wait is in its recorded time. It does not wait for entries that come
after it is ready, or a dense plan could hold it for ever. So a plan whose steps are less than a commit apart can still be rehearsed up to one sync off.

Logging a step's target with its first stage, in one write, was the earlier idea. It would cost no time, but holds an entry back while others could overtake it, and a step that makes no stage would still need the wait.

Under jitter or `network_gbps` two runs draw different delays, and the manual promises the same circuits only without them.

## Cost

Mirrors begin to turn for a plan's step one commit later, about 0.6 ms in a rehearsal.

## Test

`OnAStandingClusterLeavesOutThePastButKeepsItsCircuits`, and `test_the_recording_of_a_plan_gives_the_same_circuits`, which failed first. `test_notices_in_the_log_do_not_shift_a_recorded_schedule` now
compares when circuits went down too.
