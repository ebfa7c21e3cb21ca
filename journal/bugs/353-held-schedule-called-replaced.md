# 353. The repeat of a schedule that the switches had held ended `replaced`

**Found by** a model that tested the outcomes of requests.

**How it showed.** A schedule ended `committed`, as its switch was frozen. The switch woke and held it for seconds, and a later schedule turned the port. The repeat of the first was told that it had been undone before the switches held it.

**Cause.** The leader dropped a request when its client left, so nothing logged that it had been held.

**Fix.** The leader watches such a request until the log says how it ended. It watches up to 64, one for each id, and they take no place from other requests.

**Across an election.** That first fix left a new leader without the circuits of a request that nobody repeated to it. So every replica now works out the final ports of a request as it applies it, a large schedule's part by part,
and keeps them until a `HeldEntry` or an `UndoneEntry`. Snapshots end with those of the last 64 such requests. A new leader watches them as if their clients had just left, once it has asked the switches.

**Not taken.** The leader could log the ports, but that doubles what a schedule of one step writes. Without the ports, a new leader could only wait for the whole wiring to be lit, and any dead switch would then spoil the answer.

**Limits.** A request that an earlier build's snapshot holds has no ports there, and is judged at its repeat, as before. So is one beyond the 64. And a circuit that is lit only while no leader hears its switch is not seen to be held, which is what the answer says.

**Cost.** A little work each turn for each watched request. Each replica reads a schedule's changes once more. Memory and snapshots grow by 6 bytes for each port of each unheld request. Snapshots without that list still open.

**Tests.** `tests/sim/late_repeats_test.cpp`: a schedule in parts, a pin, a pause and a rollback, each known to the next leader only from a snapshot. `tests/controller/checked_entries_test.cpp` has the stored form.
On real processes, the first script with a restart of every replica added fails before the second fix, and passes after it.
