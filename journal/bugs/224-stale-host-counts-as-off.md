# 224. With the collectors away, a step removes the working circuit for one over a broken link

**Found by** a model that tested the newest fixes.

**How it shows.** As in [186](186-done-on-unusable-circuit.md), the link between switch 5 and the receiver's host is broken. The collectors are paused too. A schedule that moves the pair from spine 4 to spine 5 ends `done`,
a pin there is "Pinned, and lit", and a ping by circuit finds no path.

**Cause.** `CutHosts` takes an unreached host with stale reports to be off, and `SwitchLinks::lit` then counts its circuits. Reports are also stale when the collectors are away or late.
The other switches still have sessions with the host, which shows that it runs, but they are not asked.

**How often.** In 2 of 2 runs. With the collectors running, the step waits. A small cluster of real ToRs, whose hosts stayed fresh without collectors, did not show it. Before the fix of 186, the broken link alone was enough.

**Fix.** A host that any switch hears is running. While no reports arrive at all, a switch that does not answer may be the only one that hears it, so a host with a circuit there is not taken to be off either.

**Cost.** With the collectors away and a switch down, a request waits for a dead host that has a circuit on that switch.

**Tests.** `SpoiltSpine.*`, `CircuitEnds.AHostIsNotOffWhileOnlyASilentSwitchCouldTell`, and `test_a_step_keeps_the_working_circuit_while_the_collectors_are_away` in `tests/e2e/test_unusable_circuits.py`.
