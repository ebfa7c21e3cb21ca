# 176. A short stall ended a drain that waited for room

**Found by** a model that tested the fixes for drains.

**How it showed.** A switch, the sender or all controllers were stopped for 0.4 s. Circuits were removed, their drains were called safe, and 11 to 55% of the traffic was dropped from then on.

**Cause.** Nothing can be built on a drained part, so removing a circuit is final. The planner did it on one look: as soon as the spine was silent, a port had failed or a ToR was gone, or one row said that the
traffic fitted. The sweep of failed ports removed such circuits too.

**Fix.** A broken circuit goes if its traffic fits, like any other. Otherwise it must stay broken for two leases and a second, which covers a restart. Traffic must fit at every look for a report period,
and a sender's rows count only `quiet_after_ms` after it was last stale. The sweep of failed ports leaves drained ones alone.

**Cost.** A drained circuit goes one pass later, about 10 ms. One that is dead and needed, or whose sender is dead, holds its drain up for 3 s with the default lease. A longer outage still loses the circuit.

**Test.** `WaitingDrains.OutlastAStall*`, `OutlastARestartOfASwitch`, `OutlastABriefBreakOfALink` and `EndOnceTheirSwitchStaysDead`.

That a sender's first rows after a stall are too low was inferred from the code. The wait cures the live case, but the rows were not traced.
