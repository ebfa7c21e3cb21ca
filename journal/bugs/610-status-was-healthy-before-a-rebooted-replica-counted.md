# 610. `status` was healthy before a rebooted replica counted

**Found by** CI, where `test_spares.py` failed once. It had passed every time here.

**How it showed.** The test cuts a replica's power, starts it, waits until `status` is healthy, and then kills every voter. Two of three came back, and no leader was elected.
The rebooted replica's log had "following replica 2", and no "trusted from term": it had lived for under 90 ms.

**First guess.** The test is about spares, so it looked as if the spare's memo had been ignored. Its log said that the memo was taken.

**Cause.** `status` took "trusted" from the leader, which had last heard the boot before. The new boot had only to answer, so as not to be missing.
An operator who reboots the machines one by one, and waits for health between them, could have stopped the cluster in the same way.
`cluster restart` was safe, as it asks both.

**Fix.** A node is in order only if the leader and the node itself both say so. A switch's `serving` had the same gap.

**Tests.** `StatusViewTest.AReplicaThatHasJustRebooted...` and `ASwitchThatHasJustRestarted...`.
