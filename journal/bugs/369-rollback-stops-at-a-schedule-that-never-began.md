# 369. A schedule that never began stopped a rollback at the bad wiring

**Found by** a model that tested the operator's requests.

**How it showed.** A bad schedule was applied. Another was applied for the next day, and cancelled. `schedule rollback` ended `done`, and left the bad wiring.

**Cause.** Each schedule got its point as it committed, and kept it though it never began.

**Fix.** One that is cancelled or replaced while it waits is passed over. A repeat is now compared with the schedule that a rollback would undo, not with the one before it, which may never have begun.

**Unchanged.** A rollback of a schedule that still waits only cancels it, as in bug 89. Going further would undo a schedule that the operator did not mean. The manual now says so.

**Cost.** None. No format changed.

**Test.** `Rollbacks.PassOverAScheduleThatWasCancelledBeforeItBegan`.
