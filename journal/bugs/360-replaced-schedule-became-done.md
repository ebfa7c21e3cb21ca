# 360. A `--keep-planning` schedule that had ended `replaced` was `done` when repeated

**Found by** a model that tested the outcomes of requests.

**How it showed.** A drain undid a schedule that waited for a frozen switch. After the undrain, the repeat ended `done`, and blamed the planner for the missing circuit. Planning had been paused throughout.

**Cause.** The log recorded that a request had been held, but not that it had been undone. Each repeat judged that anew, from the drains and pins of the moment.

**Fix.** The leader logs an `UndoneEntry` before it answers `replaced`. If two copies of a request see different things, both get what the log took first. Backups carry the mark too.
Asking whether planning is paused would not do: it may have run in between, or be resumed later.

**Across an election.** If the client had gone and the leader changed before the drain, nobody saw the request undone. A new leader now watches it too: see [353](353-held-schedule-called-replaced.md).

**Cost.** `replaced` takes one more commit. The log has a new kind of entry; earlier logs open as before. A request that has ended `replaced` stays so, even if a later one lights the same circuits.

**Tests.** `tests/sim/late_repeats_test.cpp`. On real processes, the first script with a restart of every replica added fails before the second fix, and passes after it.
