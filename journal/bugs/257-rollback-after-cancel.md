# 257. After a cancel or a repeat, `schedule rollback` left the bad wiring

**Found by** a model that tested the core and the operator's tools.

**How it showed.** A bad schedule was cancelled half way, or applied twice with no id. The rollback then said that the earlier wiring was back, and moved nothing.

**Cause.** Every schedule got a point to go back to, and only those of rollbacks were passed over.

**Fix.** So are those of cancels and repeats. The record of a schedule or a restore now ends with a checksum, which `history` does not show. A request is a repeat if it equals the last one
that moved circuits, and that one had begun. With `--keep-planning` it must also come within ten minutes, or a nightly job's rollback would go back for days.

**Not taken.** Passing over any schedule that changed nothing. That misses the repeat of one that was half done, and the manual's own example would go back too far.

**Cost.** The client encodes a schedule once more. No format changed.

**Test.** `Access.ARollbackPassesOverCancelsAndRepeats`, `Access.TheSameScheduleAfterOtherChangesIsNoRepeat`.
