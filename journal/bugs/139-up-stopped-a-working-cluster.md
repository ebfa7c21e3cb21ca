# 139. `up` stopped a working cluster because one part was away

**Found by** a model that tested the operator's tools, and by one that tested the connectors.

## How it showed

With a drained spine's device off, `up` waited 120 s and then killed a healthy cluster, and `cluster restart` did nothing. With one replica's disk full, `up` killed every process at once.

## Cause

Ready meant that every process served, drained or not. And any failure ended the supervisor, which suits a first start.

## Fix

The wait now asks the leader for its status, and excuses what is drained. If a cluster that has run before is not whole but takes schedules, `up` leaves it running, names what is wrong and exits 1.

## Cost

An `up` that fails takes up to 5 s longer, to see whether a leader comes.

## Test

`test_a_drained_spine_whose_device_is_off_holds_up_no_start` and `test_up_leaves_running_a_cluster_that_serves_without_one_replica`. The three scripts pass.
