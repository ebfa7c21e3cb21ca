# 342. A short stall let a waiting step take a circuit whose traffic had no other way

**Found by** a model that tested schedules, drains and pins under faults.

**How it showed.** A step or a pin waited for room. The circuit's switch stalled for 0.4 s, or restarted, or the host at one end stalled. The change went ahead, and about 11 Gb/s were dropped from then on.

**Cause.** A circuit whose switch or end is away has no load, so staging saw nothing to protect. The fix of [176](176-stall-ended-waiting-drain.md) covered only drains.

**Fix.** An operator's change follows the same rule. If it has been refused for lack of room, or the pair's reported traffic would not fit without the idle circuit, it waits until the fault has lasted for two leases and a second,
or has been over for `quiet_after_ms`. The second condition needs no memory, so it holds under a new leader too.

**Cost.** Removing a dead circuit that its traffic needs takes 3 s more by default. See also [367](367-each-step-waited-anew-for-a-dead-host.md) and [368](368-new-planner-forgot-a-waiting-pin.md).

**Test.** `OrderBehindTraffic` in `tests/sim/waiting_steps_test.cpp`. The tester's script passes with each of its faults.
