# 3313. A restored rollback was replaced if a job had a circuit

**Found by** a model that tested the fix of [3310](3310-a-restored-rollback-forgot-its-removals.md), which caused it.

**How it showed.** A rollback waited for a switch when a backup was taken. After the restore it was carried out, and its repeat said that a later request had undone it.

**Cause.** I saved every port that the rollback has as empty. But it leaves a job's circuits alone, so one of those ports was never going to be.

**Fix.** An empty port is saved only if the backup's own wiring has it empty.

**Cost.** None.

**Test.** `RestoredRepeats.ARollbackIsDoneThoughAJobHoldsOneOfItsEmptyPorts`, seen to fail first.
