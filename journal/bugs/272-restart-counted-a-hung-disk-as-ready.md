# 272. `cluster wait` and `cluster restart` counted a replica with a hung disk as ready

**Found by** a model that tested the operator's tools.

## How it showed

With one disk of three hung, `cluster wait` exited 0, and `cluster restart` stopped a sound voter. That left no majority, for good if the voter did not come back.

## Cause

A replica was ready if it was trusted and knew a leader. The wait also remembered any answer of ready, so a replica that died while it waited for another node still counted.

## Fix

A replica whose disk hangs is not ready, and the error says why. Nor is a member that the leader does not hear or trust. Replicas are asked until the wait ends, so all are ready at once,
and any node whose connection breaks must answer again.

## Cost

A wait asks each replica for its record every 50 ms.

## Test

`test_no_voter_is_restarted_while_the_disk_of_another_hangs` and `test_a_replica_that_is_lost_during_a_wait_is_not_ready`.

## What was not done

A disk is only known to hang once a write is overdue. The wait need not write in order to find out, as an idle replica writes an empty record each second: the test hangs the disk of an idle one.
A disk that began to hang in the last two seconds or so is missed, as is one that begins just after any check.
