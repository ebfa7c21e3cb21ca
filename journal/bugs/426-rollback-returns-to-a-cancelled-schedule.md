# 426. A rollback goes back to a schedule that a rollback had cancelled

**Found by** a model that tested the fix of [391](391-rollback-undid-a-numbered-rollback.md). The code before that fix shows it too.

**How it showed.** A bad schedule was applied, and another for the next day. A bare `schedule rollback` cancelled the second, and `schedule rollback N` brought the good wiring back. Another bare rollback lit the bad wiring again.
Without the first rollback, the good wiring stays. The manual says that a rollback passes over a schedule that was cancelled before it began.

**Cause.** `RequestHistory::keep_wiring_before` keeps the waiting schedule as the one to undo, so that the rollback that cancelled it is safe to repeat. No later request passes that point over.

**Fix.** A simpler rule: a bare rollback does nothing if any rollback came after the last schedule or restore that began. So a schedule that never began is always passed over, and the exception that caused this bug is gone.

Doing nothing took two things that were not obvious.

- The idle rollback still goes in the log. Otherwise a late repeat of it, under the same id, would undo a schedule that came in between.
- While the earlier rollback is still under way, the bare one takes its place, with the same wiring. Otherwise a script that tries again after a timeout would be told `done` too early.

**Cost.** A bare rollback no longer brings the same wiring back a second time, after planning has moved on. Its number does.

**Tests.** `tests/e2e/test_rollback_after_cancel.py`, and four cases of `BareRollback` in `tests/sim/rollback_test.cpp`.
