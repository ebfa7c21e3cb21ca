# 2124. A leader that could not serve kept the lead from replicas that could

**Found by** a model that tested the core.

**How it showed.** Half of the switches were off, and the leader lacked one more.

**Cause.** The choice of a successor had its own copy of the rule, which wanted more than half.

**Fix.** It asks `switches_needed`.

**Cost.** None.

**Tests.** `HalfOfThemAreWorthSlowerLinks` in `tests/sim/succession_test.cpp`.
