# 294. A restart of a ToR's agent let a held step remove the working circuit

**Found by** a model that tested the fix of [223](223-off-outside-tor-holds-schedule.md), which caused it.

**How it showed.** A step that moved 0->1 to spine 3 was held, as ToR 0's interface there was down. Either ToR's agent was stopped for a second. The step went ahead, `apply` exited 0, and no packet went by circuit again.

**Cause.** One end that was off excused any fault of the circuit, and a host was off after half a second.

**Fix.** `CutHosts::excuses` has three rules. Each covers a case that the others miss.

| Rule | Needed when |
|---|---|
| A host is off only after two leases and a second, as for a drain | The step comes during a restart |
| The other end must be off too, or lack nothing but carrier | The step comes during a long outage of the healthy end |
| A circuit that was unusable while both ends ran stays unlit until it is usable | A held step meets a long outage of the faulty end, or the fault is a lack of carrier |

Holding every step that removes a circuit of a ToR that is off would be simpler, but is bug 223 again for any schedule that moves a whole spine.

**Cost.** A request with a circuit of a ToR that has just gone off waits about 3 s by default, and as long again after an election.

**What remains.** Only the leader remembers the third rule's verdict. If a ToR is off for over 3 s and the leader has never seen the new circuit with both ends running, a step goes ahead though that ToR's own port, or its peer's carrier, is faulty.
The old circuit carries nothing at that time.

**Tests.** `HeldStep.*` and `UnreachedEnd.*` in `tests/sim/circuit_ends_test.cpp`. `CircuitEnds.AStepDuringALongOutageKeepsTheCircuitThatWillWorkAgain` is expected to fail.
