# 196. A schedule passed because the run lifted a fault

**Found by** a model that tested the rehearsal commands.

## How it showed

A schedule needed a switch that was isolated for good. Its circuit was never lit, yet `compare` exited 0.

## Cause

That of 164: the run healed the switch, and then judged the schedule.

## Fix

That of 164.

## Cost

None beyond 164's.

## Test

`test_a_schedule_whose_switch_never_returns_is_unfinished`, which failed first. The tester's script passes.
