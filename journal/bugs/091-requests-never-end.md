# 91. Requests waited for ports and switches that they did not need

**Found by** a model that tested the core, and one that tested the clients and connectors.

**How it showed.** After a pin on a failed port was unpinned, every later request on that spine ended `committed`. A step that emptied a dead device was held for good. A rollback or restore never ended while a drained spine was off.

**Cause.** All three waited for a whole spine. A dark circuit on a failed port kept it from settling, an agent without its device did not count as down, and a rollback needed every spine.

**Fix.** A request waits for its own circuits, and for its spines' moves apart from those on failed ports. A rollback or restore needs only the spines on which it leaves a circuit. An agent that has lost its device and stopped every circuit counts as down.

The unpinned circuit on the failed port stays in the committed wiring, for the repair. Nothing waits for it any more.

**Cost.** None.

**Test.** `ARollbackDoesNotWaitForADrainedSpineThatIsOff` in `tests/sim/outcomes_test.cpp`, and `tests/e2e/test_failed_port_requests.py`.
