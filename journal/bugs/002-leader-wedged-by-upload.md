# 2. After a pin met a large schedule, the leader answered no operator

**Found by** a model that tested the core.

**How it showed.** Two clients pinned in a loop while a third applied a large schedule. Soon every request ended `unknown`, until the leader was replaced. `status`
said healthy.

**Cause.** The race of [bug 1](001-pin-during-upload.md). The leader took a part for committed when the count of steps held had moved on. If the part and then a pin
were applied in one turn, the count was back at 0, where it had been. The part was in flight for ever, and everything else waited behind it.

**Fix.** A request is in flight exactly as long as the state's revision is the one that it was checked against. The revision never goes back, and the request's own entry
raises it, so the wait always ends.

**Cost.** None.

**Test.** Each case about pins in `tests/sim/racing_requests_test.cpp` ends with one more request.
