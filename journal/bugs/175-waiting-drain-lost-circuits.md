# 175. A receiver's restart lost a waiting drain's circuits for good

**Found by** a model that tested the fixes for drains.

**How it showed.** Two drains rightly waited for room. The receiver's host restarted, the circuits never carried again, and 55% of the traffic was dropped. The drains went on waiting.

**Cause.** The switch recalls a circuit and confirms it anew when its receiver's session changes. A host withheld every confirmation on a drained part, also of a circuit that the planner was keeping.

**Fix.** A drain has two phases at the hosts. Orders list the drains that are `waiting`: the log may still hold circuits there, and hosts install them. When the last has left the log, the leader
closes the drain, and hosts withhold as before. A host calls a drain clear only once it is closed on its disk, so its word still lasts against a switch that wakes.

The phase is not in the log. Every leader derives it from the committed wiring, where a part that is empty stays so, and a host never reopens a drain under the same orders.

Letting a host take back only the circuits that it held before was simpler, but fails when the sender restarts, and its word would not last.

**Cost.** One more trip to the hosts, and one more write there, in each drain of circuits. A periodic report gains a count.

**Test.** `WaitingDrains.OutlastARestartOfTheReceiver` and `KeptOrders.ADrainThatHasClosedNeverWaitsAgain`.

**Wrong guesses.** The first version of the test passed without the fix: a restart in no time opens its new session before the switch misses the old. The tester's scripts for 175 and 176 stopped at
their set-up, before the fix too, because 225 Gb/s now needed only one circuit. Copies with 270 Gb/s and the same check pass.
