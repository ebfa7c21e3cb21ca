# 3050. A backup recorded a waiting move as made

**Found by** a model that tested the core.

**How it showed.** A drain waited to move a job, and was undone after a backup. The restore moved the job, and took a busy pair's circuit.

**Cause.** The fix of bug 2204 had backups complete every move.

**Fix.** A backup keeps the move as it stands, and a restore calls it off.
The first fix still made the move if the old part was drained, as that may be off by then. But a drain that waits for the job has not been called safe. So the job stays on each circuit that the cluster still holds for a job, and the drain goes on waiting.
That also saves a job whose backup is older than the drain, which the restore used to end.

If the cluster no longer has the old circuit, nothing says that its part is on. The job then takes its new circuit as after a fault, or it would have none.

**Cost.** None.

**Tests.** `JobBesideTraffic.ARestoreDoesNotMakeAMoveThatWasCalledOff`, and `ARestoreLeavesTheJobWhereItIsWhileTheDrainWaits`, which was seen to fail first.
