# 246. A new address could not be rolled out

**Found by** a model that tested the operator's tools.

## How it showed

A dead machine was replaced by one with another address. The others kept dialling the old one until they were restarted, and `cluster restart` waited for them to be ready first.

## Cause

A process read the cluster file only when it started.

## Fix

A process that dials looks at its cluster file again, on another thread and at most once a second, and dials the address that it finds. So the cluster mends with no restart.
A reload restarts a process whose own port has changed, since no command could reach it. The manual has steps for replacing a machine.

## Cost

While a peer is down, each process that dials it reads the file once a second.

## Test

`test_a_machine_is_replaced_by_one_with_another_address` and `test_a_reload_moves_a_process_to_another_port`.

## What was not done

`cluster restart` could have skipped its wait for processes with an old file. It would then restart voters in a cluster that is already short of one, and cost every circuit.
