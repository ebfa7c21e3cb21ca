# 223. One outside ToR that is off holds up a schedule for every other pair

**Found by** a model that tested the newest fixes.

**How it shows.** ToR 3's outside agent has gone, as when the ToR is switched off, and its `heliostat tor` runs on. A schedule connects 0->1 and 2->3, and then moves 0 to 2.
The second step waits for as long as the agent is away, and the request ends `committed`, with planning paused.

**Cause.** With no agent, every interface is reported down, so every switch lists the host as unreached. `CutHosts` takes a host to be off only if its reports stop, and `heliostat tor` goes on reporting.
So since the fix of [186](186-done-on-unusable-circuit.md), no circuit of that ToR is lit, though no spine would serve it better. By reading, a rollback with a circuit of that ToR never ends either.

**How often.** In 3 of 3 runs. The schedule is `done` if the agent stays, or if `heliostat tor` is killed too. Before that fix it was `done`.

**Fix.** `CutHosts` judges by all switches, not by reports alone. A ToR is off if no switch can serve it, and either nobody hears it or it tells the circuit's own switch that its interface is down.
Light is then enough, whatever the other end says: a peer whose carrier needs light gets none from a ToR that is off.

Dropping reports from the rule would be simpler. But a running host that is cut off from the only switch would then count as off, and its circuits as lit.

That was too wide: see [294](294-restart-of-a-tor-freed-a-held-step.md) and [295](295-silent-switch-made-a-working-tor-off.md).

**Cost.** None.

**Tests.** `TorThatIsOff.HoldsUpNoStepRollbackOrPin`, and `test_a_tor_that_is_off_holds_up_no_step_of_another_pair` in `tests/e2e/test_outside_agent.py`.
