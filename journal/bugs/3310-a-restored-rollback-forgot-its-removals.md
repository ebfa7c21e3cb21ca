# 3310. After two restores, a rollback was done though the circuit that it removes stayed

**Found by** a model that tested the fix of [3264](3264-any-restore-finished-open-requests.md), which had missed this case.

**How it showed.** A rollback waited to remove a circuit when a backup was taken. In a new log, that backup was restored, and then an earlier one that has the circuit. The rollback's repeat was `done`.

**Cause.** The backup saved an open rollback or restore as a schedule of its circuits, without the ports that it leaves empty.

**Fix.** It saves every port.

**Cost.** Such a backup is larger, by up to 100,000 ports. The restored request ends `replaced` if anything takes one of its empty ports before it is done, and always on a fabric with more ports than that.

**Test.** `RestoredRepeats.ARollbackIsNotDoneIfAnotherRestoreKeepsWhatItWouldRemove`, seen to fail first.
