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

**A long outage.** Two cases were left: a ToR's own port was faulty before it went off, but no circuit had been tried there; and an election lost the third rule's verdict.

- The leader now also notes a host that one spine serves worse than another for twice `quiet_after_ms`: unreached or deaf there. Being off excuses nothing at that spine until it has served the host well for as long.
- The leader logs both verdicts whenever they change, so they outlast any restart. At first its heartbeats handed them to the switch, which lost them if both restarted at once.
  Handing them to every switch would still lose them in a power cut.

I first meant each switch to report how long ago it had lost the host, and the leader to compare. But a switch that was frozen or restarted would then make all others look faulty.
The cost is a new kind of log entry, `FaultsEntry`, and a list at the end of a snapshot while any fault is known. A ToR whose interfaces are shut one by one, over half a second apart, before it is switched off holds up steps that count on the first ones.

**What cannot be known.** A fault that arises while the ToR is off, or a lack of carrier where no circuit was tried, looks exactly like the healthy ToR of bug 223, whose step must go. The old circuit carries nothing at that time.

**Tests.** `HeldStep.*`, `UnreachedEnd.*` and `LongOutage.*` in `tests/sim/circuit_ends_test.cpp`. The restart of both is `AFaultIsRememberedThough...`.
