# 2451. After the first always-on spine restarted, idle hosts never relayed again

**Found by** a model that tested the live path.

**How it showed.** 56% of a steady incast dropped for good, even after `cluster restart`.

**Cause.** The link model runs beside that spine. A host restated its circuits only in its next report, and an idle host sends none.

**Fix.** An idle host reports at once when the model moves, when outages change while it has circuits, and when the model asks. A running model asks each host of which it has no report, every `quiet_after_ms`.

**What failed.** At first an idle host's new report ended its circuits from the time of its last one, so the model lacked them for a moment at every drain. `test_a_drain_that_moves_no_circuit_changes_no_rate` caught that.

**Cost.** One small report from each idle host at such a change.

**Test.** `CircuitRelays.AnIdleHostTellsEachNewLinkModelOfItsCircuits`, and `RelayedPair.GoesOnAfterTheFirstSpineHasRestarted`.
