# 117. A recorded schedule did not give the same circuits (partly open)

**Found by** a model that tested the rehearsal commands.

## How it showed

A live recording left out a pin that was lit before it. And the recording of the manual's own plan removed a circuit 476 µs sooner than the plan had.

## Cause

Stages from before the trace were left out, with all that they had made. For the second, the recordings are the same, but a plan's step is logged as a target before its stage is, and by reading that stage's commit waits
for the target's sync. A recorded stage has no such entry ahead of it.

## Fix

The recording begins with one step at time zero, of the circuits that the run inherited.

**Still open:** the 476 µs, and other circuits under jitter or `network_gbps`. Logging a step's target with its first stage in one batch should end the first.

## Cost

None.

## Test

`OnAStandingClusterLeavesOutThePastButKeepsItsCircuits`, and the first script passes. `test_the_recording_of_a_plan_gives_the_same_circuits` is expected to fail.
