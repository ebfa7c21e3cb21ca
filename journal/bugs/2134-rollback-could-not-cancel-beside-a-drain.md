# 2134. A rollback could not cancel a waiting schedule while a drain waited

**Found by** a model that tested the core.

**How it showed.** It was `invalid`, and the schedule fired.

**Cause.** It restated the present wiring, with the circuits that the drain had yet to remove. A blocked pin did the same.

**Fix.** A rollback does not name the circuits that wait to be drained. One that only cancels does not name the ports of waiting pins either.

**Cost.** None.

**Tests.** `BlockedChanges.ARollbackCancelsAWaitingScheduleBesideAWaitingDrainAndPin`.
