# 133. A dead outside agent's demand stayed for good

**Found by** a model that tested the clients and connectors.

**How it showed.** A ToR whose agent had died kept both of a receiver's ports, and a live ToR got none. `status` was healthy.

**Cause.** The timer that ends a rate was set by an early read, fired before the last read was old enough, and was not set again. And the outside driver had no faults to report.

**Fix.** The timer is set again for each source. An agent that has gone, or has been silent for a lease, is a fault, and its ToR is sent nothing by circuit. A ToR that has had no
agent yet is only a note, since one that only receives needs none, and `up` must succeed before the agents start.

**Cost.** None.

**Tests.** `StepRates.ARateEndsWhenItsReadsCeaseHoweverLongTheyWentOn` and `OutsideDriverTest.ASilentAgentIsNamedAndThenMakesWayForTheNext`.
