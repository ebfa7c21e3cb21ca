# 3147. A trial passed while the sender's outside agent was held up

**Found by** a model that tested the connectors.

**How it showed.** An agent took 0.4 s to stop its port as a trial began, which is within its lease. The trial passed, though the one before had failed. The spine was `safe`, and 43% of the traffic dropped.

**Cause.** A host repeats its last rates through a silence, so it counted as reporting while its count of drops stood still. Nor did the trial know whether the ToR had given up the circuit.

**Fix.** With its drops, a host says whether they are late: no read has come for as long as makes it repeat its rates, a port has been unreleased for that long, or a Linux ToR could not read its queues.
Such time does not count towards any trial, and no new one begins.

**Not chosen.** Calling a ToR late whenever a port is unreleased. Among thousands, some port always is.

**Cost.** One more byte in a report. A trial takes longer by the time for which some agent is late.

**Test.** `test_no_trial_passes_while_an_agent_is_held_up`, both cases seen to fail first. The Linux ToR's failed read has no test.
