# 426. A rollback goes back to a schedule that a rollback had cancelled (open)

**Found by** a model that tested the fix of [391](391-rollback-undid-a-numbered-rollback.md). The code before that fix shows it too.

**How it showed.** A bad schedule was applied, and another for the next day. A bare `schedule rollback` cancelled the second, and `schedule rollback N` brought the good wiring back. Another bare rollback lit the bad wiring again.
Without the first rollback, the good wiring stays. The manual says that a rollback passes over a schedule that was cancelled before it began.

**Cause.** `RequestHistory::keep_wiring_before` keeps the waiting schedule as the one to undo, so that the rollback that cancelled it is safe to repeat. No later request passes that point over.

**Fix.** None was tried.

**Test.** `tests/e2e/test_rollback_after_cancel.py`, which is expected to fail.
