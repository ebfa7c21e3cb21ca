# 532. A restart was said to fit, and overfilled relays

**Found by** a model that tested the fix of [bug 429](429-restart-dropped-traffic.md).

**How it showed.** Three ToRs sent 139 Gb/s each to one. `cluster restart` of a rotor went ahead, and 0.25 GB was dropped as `buffer_overflow`.

**Cause.** For a static or rotor spine, only the sums at each ToR were checked. An operator's move is also checked at each relay and static link.

**The rest of its kind,** both by reading:

- For a demand-aware spine, the check of static links compares the loads with a circuit and without it. The restarting spine counts in neither, so it found nothing added.
- Collectors keep back changes of under a quarter unless a drain waits, so the check could use rates that were a second old.

**Fix.** Each pair that is left with traffic beyond its circuits must fit at its relays and static links as the loads then stand. The leader has the collectors pass on every change while it judges a restart.

**Test.** `NoSwitchIsSpareIfARelayWouldOverflow` in `tests/sim/restart_test.cpp`.
