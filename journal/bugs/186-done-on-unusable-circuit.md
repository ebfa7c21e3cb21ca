# 186. A step removed a working circuit for one that no ToR could use

**Found by** a model that tested the paths of traffic.

**How it showed.** The link between a switch and the receiver's host was broken. A schedule moved a pair to that switch, and ended `done`. A ping by circuit then found no path.

**Cause.** The circuit had light, which was all that `SwitchLinks::lit` asked. Only the planner heard of hosts that a switch cannot reach.

**Fix.** A circuit is not lit while its switch has lost the host at either end. Steps, pins and `notices ready` all use that. A host that has also sent no report for `quiet_after_ms` is taken to be off,
and does not count: no spine would serve it better, and operators must be able to wire it.

The first version never finished a schedule in a cluster with no `tors.toml`, whose agents take nothing on any spine. `tests/e2e/test_gnmi.py` showed that. Such an agent now says so, and does not count either.

The planner's list of useless ports would not do. It takes `quiet_after_ms` to fill, so every new leader would have let the waiting step through.

**Cost.** A request with a circuit to a host that is off waits up to `quiet_after_ms` more, just after the host dies or the leader changes. A link that broke within the last `quiet_after_ms` is still unknown to the switch.

**Test.** `ItsCircuitReplacesNoOtherAndIsNotDoneUnderAnyLeader` and `ACircuitToAHostThatIsOffIsDoneWhenItIsLit` in `tests/sim/broken_links_test.cpp`.
