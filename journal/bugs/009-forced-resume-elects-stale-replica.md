# 9. A forced resume elected a stale replica

**Found by** a model that tested the core.

**How it showed.** Replica 2 missed the addition of 3. With 0 and 1 lost, `force-resume 0 1` left 2 alone in its own list of voters, so it
elected itself without asking 3, which held every write. Sometimes both started a generation, and neither led.

**Cause.** The command gave its leave to every replica, and each used it among the voters that its own log names.

**Fix.** The command first asks every controller of the cluster file for the end of its log, and gives leave only to the best. That one may
stand even if it is no voter. The command refuses while a controller that the file starts is silent and unnamed, since the stale one cannot
know that it matters.

**Cost.** One more round trip, and up to a second more while a named replica is silent. A started controller that is down must be named,
even if it is no member.

**Tests.** `KeepsTheBestLog...` in `tests/sim/founding_test.cpp`.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.
