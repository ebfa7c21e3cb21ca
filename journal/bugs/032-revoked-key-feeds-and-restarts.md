# 32. A revoked `operator.pem` fed and restarted other processes

**Found by** the manual, which warned of it. A model that tested access and files showed it.

**How it showed.** After `credential revoke operator`, the old file fed 1 GB to a host, and restarted a switch, a collector and a host. The viewer, the feeder
and the keys of processes could not be revoked at all.

**Cause.** Only replicas had the keyring.

**Fix.** Every process is told the keyring, keeps it on disk, and judges by it. So all four of the folder's credentials can be rotated or revoked, a named
token works at any process, and its holder needs no `viewer.pem`. A process's key is revoked by its name. See [A revocation that holds
everywhere](../revocation.md).

**Cost.** Each process writes a small file at a change. A process that is cut off goes by its old list until it is back. A revoked process cannot get a new key
without a new folder, as the authority's key is not kept.

**Tests.** Three in `tests/e2e/test_revocation.py`: for the operator, for the viewer, feeder and a process, and for each way of connecting processes.
`tests/live/keyring_test.cpp` has the rules of merging.
