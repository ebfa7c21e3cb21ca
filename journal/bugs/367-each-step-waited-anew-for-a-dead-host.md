# 367. Each step waited 3 s anew for a host that was long dead

**Found by** a model that tested the fix of [342](342-stall-released-a-waiting-step.md), which caused it.

**How it showed.** A schedule of 1 s removed four circuits to a host that had died 5 s before, and took 13 s. Beside a staged schedule, a pin never displaced such a circuit.

**Cause.** The wait ran from when one planner first looked at one change.

**Fix.** It runs from the start of the fault. A new planner is told when each ToR went. Since [387](387-staged-steps-keep-a-removal-waiting.md) the same holds for a dead switch.

**Cost.** None.

**Tests.** `OrderBehindTraffic.DoesNotWaitForAReceiverThatIsLongDead` and `OrderBesideSparseSteps.EndsOnceTheReceiverStaysDead`.
