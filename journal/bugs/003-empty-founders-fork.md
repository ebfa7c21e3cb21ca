# 3. Empty replicas founded a second cluster

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** Replacing replicas 0, 1 and 2 by the manual, with no fault, gave two leaders: reads lacked a confirmed pin, and issued
credentials vanished. So did a power cut that cost one voter its disk, if two replaced founders booted beside it.

**Cause.** An empty log names the first replicas as its voters, and a unanimous election asks only those. Three empty disks were a new
cluster, whatever else existed.

**Fix.** See [founding.md](../founding.md). Empty replicas found a log only in a cluster that is provably new, or when forced. A unanimous
election in which most voters are empty needs an operator.

Looking for the same mistake gave a case with no lost data at all: replica 2 is removed while down, 0 and 1 are later removed and emptied,
and then all three start. And one within the promise: one voter has an old disk, beside two removed founders. The rule about empty voters
stops the first. Only the switches can stop the second, so they now keep the count of changes of voters.

**Cost.** If most disks are lost, the cluster waits for `force-resume`, where it used to resume by itself. A first start waits for every
demand-aware switch.

**Tests.** `tests/consensus/founding_test.cpp`, `tests/sim/founding_test.cpp`, `spec/founding.pml`, and the test of `up` on empty replicas
in `tests/e2e/test_resuming.py`.
