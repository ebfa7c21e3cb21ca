# 28. A removed replica missed a growth

**Found by** a model that tested access.

## How it showed

A removed replica goes on running. A growth restarted every process but that one, so adding it again never ended, and nothing said why.

## Cause

The growth restarted the nodes that the cluster file starts, and removing a replica marks it as a spare.

## Fix

Every node in the file is asked to restart, spares too. Only members are waited for.

## Cost

A growth waits up to a second for spares that are not running.

## Test

`test_a_removed_replica_that_still_runs_takes_part_in_a_growth`. The script passes.
