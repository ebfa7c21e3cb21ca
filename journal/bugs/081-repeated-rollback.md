# 81. A repeated rollback put the bad wiring back

**Found by** a model that tested the core.

**How it showed.** `schedule rollback` twice ended where it began. The manual, and the message after an `unknown` outcome, both say that any command is safe to repeat.

**Cause.** A rollback is a schedule, so it became "the last schedule" for the next one.

**Fix.** Without a number, a rollback passes over rollbacks. The point that it goes back to is never the one that makes room, or eight repeats would push it out.
A rollback can still be undone by its number.

**Cost.** A second bare `rollback` no longer undoes the first. One test relied on that, and now gives the number.

**Tests.** `Access.ARollbackIsSafeToRepeat`; `Rollbacks.FindTheSamePointHoweverOftenTheyAreRepeated`.
