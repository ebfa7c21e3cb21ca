# 228. `cluster wait` and `cluster restart` waited for a removed replica

**Found by** a model that tested the connectors.

## How it showed

After a replica was replaced, both timed out in every share that still started it. `cluster prometheus` listed it there, and left the new voter out.

## Cause

The fix of bug 141 added the leader's members to those of the file. It excused a controller that was no member only if it answered.

## Fix

A controller that the leader does not list need not answer. It is restarted, recorded or scraped only if it runs. `cluster prometheus` uses the same list, or the file if no replica answers.

## Cost

`cluster prometheus` now asks the replicas. It, a restart and a recording take a second longer if the file starts a controller that is silent.

## Test

`test_a_share_that_still_starts_a_replaced_replica_does_not_wait_for_it`.
