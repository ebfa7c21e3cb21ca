# 3022. `--from` could not start on equipment that fails or is slow

**Found by** a model that tested the operator's tools.

**How it showed.** With `port_failure_period_ms`, or a move of over 60 s, it said that the state cannot be set up.

**Cause.** The set-up waited 60 s for a moment at which every circuit was lit.

**Fix.** Its patience grows with the equipment's dark time. Where ports fail, it goes on once the circuits are committed and have had time to light. A first try allowed half a second for each request. So many ports failed meanwhile that a test began with 5 of its 32 circuits, so it is 50 ms and four moves.

**Cost.** Ports fail during the set-up too, so if repairs are slow, a few more are down at the start than without `--from`.

**Test.** `test_equipment_that_fails_or_is_slow_starts_with_the_circuits_that_it_can_hold` in `tests/e2e/test_recorded_state.py`.
