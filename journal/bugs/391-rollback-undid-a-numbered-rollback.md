# 391. A rollback undid a numbered one that had replaced a waiting schedule

**Found by** a model that tested the operator's tools. The fix of 369 missed it.

**How it showed.** A bad schedule was applied, and another for the next day. `schedule rollback N` brought the good wiring back. A bare `schedule rollback` then lit the bad one again.

**Cause.** Any rollback left the waiting schedule as the one to undo, even a rollback that went elsewhere.

**Fix.** Only a rollback without a number, or with that of the waiting schedule, does so.

**Cost.** None.

**Tests.** `BareRollback.DoesNotUndoANumberedOne...` and `BareRollback.GoesNoFurtherThan...`.
