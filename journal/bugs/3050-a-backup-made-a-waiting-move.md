# 3050. A backup recorded a waiting move as made

**Found by** a model that tested the core.

**How it showed.** A drain waited to move a job, and was undone after a backup. The restore moved the job, and took a busy pair's circuit.

**Cause.** The fix of bug 2204 had backups complete every move.

**Fix.** A backup keeps the move as it stands. A restore calls it off, unless the old circuit's part is still drained. That part may be off by then, so the job takes its new circuit as after a fault.

**Cost.** None.

**Tests.** `JobBesideTraffic.ARestoreDoesNotMakeAMoveThatWasCalledOff`.
