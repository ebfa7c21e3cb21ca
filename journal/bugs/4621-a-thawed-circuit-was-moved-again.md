# 4621. A lit circuit was moved again when the wait for a killed agent's Set ended

**Found by** a model that read [the change](../ports-of-a-killed-agent.md). No release has it.

**How it showed.** The circuit went dark for one move. With `timeout_ms` below `lease_ms`, a ToR that still held the killed boot's grant could have sent into that, against promise 1.

**Cause.** The circuit's input and output both stopped counting as failed at once, and the agent set the circuit once for each. The driver answered the first setting with no move, and took the second for an order to move again.
The driver's own test had set it only once.

**Fix.** `DeviceView::take_failed` sets each sender once.

**Cost.** None.

**Test.** `KilledInAMove.ThatHoldsUnderTheAgentsViewOfTheDeviceToo`, seen to fail first.

With real processes, `test_a_circuit_that_an_unanswered_set_has_lit_stays_lit_when_the_wait_ends` saw the second move before the fix. No run has shown a ToR sending into it.
