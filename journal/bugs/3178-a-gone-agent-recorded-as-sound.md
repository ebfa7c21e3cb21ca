# 3178. A recording took a ToR whose outside agent had gone for sound

**Found by** a model that tested recordings.

**How it showed.** The cluster gave that ToR no circuit. `record` counted no failed part, and `rehearse --from` delivered 98.6% of its traffic by circuit.

**Cause.** `record` knew a ToR's failure only by a silent or cut-off host, and a port's by the switch's list of failed ports. This host answers, and its ports are sound.

**Fix.** The leader's status lists, for each spine, the ToRs that take nothing from a circuit or whose interface is down. `record` writes their ports as drained. Their other paths stay.

**Cost.** Those lists in each status. A drain closes a port both ways, so a ToR that can only send is rehearsed with no circuits at all, as one with half a failed port is.

**Test.** `test_a_tor_whose_agent_has_gone_gets_no_circuit_in_the_rehearsal` in `tests/e2e/test_outside_agent.py`, seen to fail first.
