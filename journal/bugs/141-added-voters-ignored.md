# 141. `cluster restart` and `cluster wait` ignored added voters

**Found by** a model that tested the operator's tools.

## How it showed

From a share that still had two added voters as spares, a restart skipped them and exited 0. With both frozen, `cluster wait` said that all was ready, and the restart took the majority away.

## Cause

Both took the controllers from the cluster file. The leader's list was used only to leave some out.

## Fix

The leader's members are restarted and waited for, and a wait for controllers does not end until a leader has named them. A growth and a recording use the same list.

## Cost

One more round trip.

## Test

`test_a_voter_that_the_file_has_as_a_spare_is_restarted_and_waited_for`. The script passes.
