# 2212. A dry run had its own idea of `done`

**Found by** a model that tested the core.

**How it showed.** Beside a dead host or switch it said `done` for requests that never end, and `blocked` for a drain that ended in 3 s.

**Cause.** It called a request done once stages had carried it, and gave up sooner than the planner waits out a fault.

**Fix.** It runs the leader's `RequestWatch`, `DrainWatch` and `ReservationKeeper`. Hosts that report follow a drain at once, and the others stand by their last word. It waits as long as the planner does for a fault, and says what a blocked request `waits` for.

**Cost.** The leader's answer has one more record for each host.

**Tests.** `DryRunsBesideFaults.ItEndsAsTheRequestDoes`.
