# 164. A sender that was to stay cut off sent its flow

**Found by** a model that tested the rehearsal commands.

## How it showed

The source of a 1 TB flow was isolated at 20 ms, with no `heal`. The run healed it at 400 ms, and reported 92% delivered, where 0.2% could have been. A paused one delivered all of it.

## Cause

The fix of 110 put off lifting faults until the other nodes had drained, so that the absent node's counters could be read. But a node that comes back also does the work that it had left, and the results counted that.

## Fix

The run kills such a node instead. Its counters are those of its last poll, 2 ms before the fault, and what it held is listed as having died with it, as after any kill.

Taking the verdicts before the lift was the other way. The bytes, flows, circuits, drains and time series would each have needed a cut-off of their own.

## Cost

The bytes of a node that stays paused or isolated are bounded, not counted exactly. `faults` ends with a `kill` that the user did not write.

## Test

`test_a_sender_that_never_returns_sends_no_more`, which failed first. The tester's script passes. Two tests that expected the `heal` or `resume` now expect the `kill`.
