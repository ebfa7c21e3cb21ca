# 128. A cluster whose folder was removed wrote over its successor's logs

**Found by** a model that tested the operator's tools.

## How it showed

`up` advised removing the folder of a cluster that was running. After `rm -r` and `up`, the old replicas wrote into the new ones' log files at their next election, and four confirmed pins were lost.

## Cause

A replica locked its data folder once, but opened each file by its path for every batch. The supervisor ran on with no folder, where `down` could not find it.

## Fix

Files are opened through the descriptor that holds the lock, so a write after a removal fails. A supervisor stops its nodes once its lock file is gone. `up` says that the cluster is running, and advises `down`.

Comparing the path with the descriptor before each batch was the other choice. It costs two more calls on every commit, and a process that is paused between the check and the write still does the harm.

## Cost

The supervisor wakes four times a second.

## Test

`DoesNotWriteInAnotherFolderThatHasTakenItsName` and `test_a_cluster_whose_folder_is_removed_stops`.
