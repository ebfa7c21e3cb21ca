# 143. `cluster split` kept a deleted `devices.toml` in the shares

**Found by** a model that tested the operator's tools.

## How it showed

Agents that were started from those shares would have gone on driving the devices.

## Cause

Optional files were copied if present, and never removed.

## Fix

One that the cluster's folder lacks is removed from each share. That covers `tors.toml` and the mark of a new cluster too.

## Cost

None.

## Test

`test_split_takes_a_deleted_file_out_of_the_shares`. The script passes.
