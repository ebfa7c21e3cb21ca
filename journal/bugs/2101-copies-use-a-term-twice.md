# 2101. Replicas that were put back from copies used a term twice

**Found by** a model that tested the core.

**How it showed.** A disk of the abandoned history returned, passed for a part of the new log, and later led. A drain that was `done` after the recovery was gone.
A switch that answered late with a lost epoch caused no halt, so a circuit that did not exist was called lit.

**Cause.** Followers, voters, the leader's check of a switch and the switch itself all took equal numbers for one history.

**Fix.** Each unanimous election starts a [branch](../branches.md), and all four compare branches too. So does a client that asks the switches whether a replica without a leader may call its request committed.

**Cost.** Logs and snapshots go to version 7. Each message between replicas grows by 74 to 244 bytes. After a unanimous election, a switch that stayed up is sent its whole matching once.

**Tests.** `tests/sim/copies_test.cpp`, `BuildsOnNoEpochOfAnotherBranch`, `spec/branches.pml`, and the fault simulation's trial of copies with its mutant.
