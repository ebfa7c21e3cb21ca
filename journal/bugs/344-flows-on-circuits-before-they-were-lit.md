# 344. A flow showed on circuits up to 60 ms before any was lit

**Found by** a model that tested rehearsals and reports.

**How it showed.** `circuit_gbps` reached 747 before the first circuit was lit. Summaries could put more on circuits than those could carry. A flow also showed as accepted in the row before its start.

**Cause.** A receiver split what it served in proportion to all the frames that it held, which include later ones. A flow was accepted evenly over the step in which it began.

**Fix.** Each round's bytes on circuits are those that the receiver served on the circuits lit then. A flow is accepted at its start.
Of 200 random rehearsals of flows, 19 had over 3% too much on circuits, and none has now. `lit_circuits` is still a poll late.

**Cost.** One entry in the host's timeline for each flow that it accepts.

**Test.** `test_a_flow_is_accepted_at_its_start_and_takes_circuits_once_they_are_lit` in `tests/e2e/test_true_verdicts.py`.
