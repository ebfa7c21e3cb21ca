# 4481. A schedule waited for the planner to read the very newest claims

**Found by** reading the [table of claims](../table-of-claims.md) again, just after it was written. No release had it, and it was never seen live.

**How it would show.** Nearly every entry but a stage makes a new table, a job's renewal included. If those come faster than a busy planner's thread takes its turns, it is always a table behind. A schedule whose steps had all been staged was then never `done`.

**Cause.** `Executor::has_carried_all_steps` wanted the planner's version to equal the last table's.

**Fix.** It needs only the last table whose steps were new.

**Test.** `RolloutTest.TheTargetIsReachedThoughThePlannerNeverCatchesUpWithOtherEntries`.
