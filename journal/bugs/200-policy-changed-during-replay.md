# 200. A policy that was applied during a replay was not in its result

**Found by** a model that tested the rehearsal commands.

## How it showed

`fabric apply` set `none` just after a recording began. The summary blamed `adaptive` for 16 needs that were never met.

## Cause

The fix of 142 asked for the settings once, before the run.

## Fix

The recorder asks every second, and when the trace ends. `setup.policy` lists the policies in order, and a warning names each setting that changed.

## Cost

One status request a second to each replica while a standing cluster is recorded. A change that was undone within a second could be missed: [bug 375](375-brief-drain-or-policy-not-recorded.md).

## Test

`test_a_recording_says_that_its_policy_was_changed`, which failed first. The tester's script passes.
