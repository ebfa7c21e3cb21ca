# 4706. The core plan squeezed hundreds of hosts

**Found by** reading, for [the start of 1,000 processes](../a-thousand-processes.md).

**Cause.** Any cluster of eight or more hosts on one machine kept its emulators, gateways, collectors and static and rotor spines to a pool of 10 cores in 32. A crowded thread leaves its pool, but goes back every few seconds.

**Fix.** Above 128 hosts there is no plan.

**Test.** `CorePlan.LeavesHundredsOfHostsToTheScheduler`.
