# 3179. A restore onto an older log in which a schedule still ran gave two wrong answers

**Found by** a model that checked a record of requests.

**How it showed.** Every replica was put back from a copy that was taken during a schedule. The newest backup was refused as lacking that schedule. After `--undo-later`, the repeat of the schedule, which had been `done`, ended `replaced`.

**Cause.** A schedule that ran in the log counted as later than any backup, and the log's word on a request outranked the backup's.

**Fix.** A backup that follows the log, and in which that schedule no longer runs, lacks nothing of it. A request that is still under way in the log ends as the backup saw it end.

**Cost.** None.

**Test.** `CopiedMidway` in `tests/sim/copies_test.cpp`, seen to fail first.
