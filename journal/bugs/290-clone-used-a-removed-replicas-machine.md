# 290. A clone put a voter back on the machine of a removed replica

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** Replica 2 was replaced by 3. A clone of three made 2 a voter again, on the machine that had been given up, and 3 a spare. Its first election needs every voter.

**Cause.** A clone's voters are numbered from 0, and each number kept its machine.

**Fix.** The present voters' places come first, then unused spares, then removed replicas. A removed replica's machine that has no other process is left out.

**Cost.** A number may move to another machine. The command notes each.

**Test.** `test_a_clone_keeps_its_voters_off_the_machine_of_a_removed_replica` in `tests/e2e/test_recovery_on_machines.py`.
