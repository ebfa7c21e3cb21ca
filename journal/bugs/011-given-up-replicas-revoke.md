# 11. Replicas that were given up acknowledged a revocation

**Found by** a model that tested the core. The journal knew of the reads and the drains.

**How it showed.** Cut off from everything, they called a revocation `done`, and it was lost. They also answered reads from their own log.

**Cause.** Only requests that move circuits needed the switches to accept the leader. The rest went ahead if the switches were silent, so
that a cluster could be mended without them. Orders to hosts were held back for only 400 ms.

**Fix.** Every request passes one fence, and so do `explain` and the orders to hosts.

That would have ended backups and `schedule show` while half of the switches are down, when they are most wanted. A forced resume keeps at
least one member, which then no longer follows the old leader. So a read may also pass on the word of every member. That fails only if all
members were given up together, for a log founded elsewhere, and they reach no switch. A stale read is possible there, and the manual says
so. Writes have no such way round, since one would be lost.

**Cost.** Credentials and members cannot be changed while over half of the demand-aware switches are silent, and reads then need every
member.

**Tests.** `tests/sim/switch_quorum_test.cpp`.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.
