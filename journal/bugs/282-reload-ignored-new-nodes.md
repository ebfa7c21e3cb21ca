# 282. A reload ignored a node that was new in the cluster file

**Found by** a model that tested the operator's tools, as a lead.

## How it showed

A spare was put back into `cluster.toml` and started with a reload. Nothing ran, and nothing was logged.

## Cause

The supervisor started only nodes that the file had listed when the supervisor itself began.

## Fix

A reload replaces the supervisor's copy of the file.

## Cost

None.

## Test

`test_a_reload_starts_a_controller_that_the_file_did_not_list`.

## What was not done

A node that the cluster never had has no key, and exits saying so. Peers that began with a file without the node admit it once they are restarted.
