# 142. A live result named a policy that did not run

**Found by** a model that tested the operator's tools.

## How it showed

After `fabric apply` had set `greedy`, a replay that was recorded from a machine's share said `adaptive`, in its summary and in `settings.toml`.

## Cause

The recorder took the settings from the local `fabric.toml`, which `fabric apply` rewrites only where it is run.

## Fix

It asks the replicas first, and lays the settings that they use over the file's. The same answer names voters that the local cluster file still has as spares.

## Cost

One more round trip before a recording, or about a second if no replica leads.

## Test

`test_a_recording_names_the_policy_that_ran`.
