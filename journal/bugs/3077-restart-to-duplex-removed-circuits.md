# 3077. An unforced restart that turned `duplex` on removed needed circuits

**Found by** a model that tested the operator's tools.

**How it showed.** 16% of a pair's traffic dropped for good, and the command stopped halfway.

**Cause.** That edit rolls, as old and new processes can work together. But the first duplex leader removes every one-way circuit.

**Fix.** Under traffic, the command first holds the committed circuits against the new file, by the leader's own rule. If any would go, it names one and needs `--force`.
Having the leader add the other halves would help only where those ports are free, and would wire what nobody asked for.

**Cost.** While the planner has one-way circuits, that edit needs `--force`.

**Test.** `test_duplex_removes_circuits_under_traffic_only_when_forced` in `tests/e2e/test_restart_settings.py`, seen to fail first.
