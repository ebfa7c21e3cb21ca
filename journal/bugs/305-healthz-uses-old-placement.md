# 305. `/healthz` judged the voters by the machines that they had when the replica started

**Found by** a model that tested the newest fixes.

**How it showed.** On three machines, a spare was given a machine of its own, as the manual advises, and every machine got its new share and a reload. The spare then replaced a replica.
`status` was healthy. The two older replicas answered `/healthz` with 503, and advised removing a voter from a machine that had only one. `cluster restart controller` ended that.

**Cause.** The fix of bug 244 reads each replica's machine from the cluster file once, into `Site::replica_machines`. The fix of bug 246 follows a move only when it dials.

**Fix.** `Site` has no machines any more. The verdict takes them from the addresses that the replica would dial now. So do two other users of the old placement: the live page's addresses, and the check of a growth in `POST /v1/fabric`.

The first try passed the test and failed the script: the addresses are read in the background, so the first verdict had the old ones.
A survey now waits for that read, for up to 500 ms.

**Cost.** A replica that is asked for its verdict reads the cluster file at most once a second, on another thread.

**Test.** `test_a_replica_knows_that_a_spare_has_left_its_machine` in `tests/e2e/test_machines.py`.
