# 3147. A trial passed while the sender's outside agent was held up

**Found by** a model that tested the connectors.

**How it showed.** An agent took 0.4 s to stop its port as a trial began, which is within its lease. The trial passed, though the one before had failed. The spine was `safe`, and 43% of the traffic dropped.

**Cause.** A host repeats its last rates through a silence, so it counted as reporting while its count of drops stood still. Nor did the trial know whether the ToR had given up the circuit.

**Fix.** With its drops, a host says how old the count is, and whether its ToR is slow to give up a circuit. Time in which one is slow does not count.
A trial passes only once every count is newer than the moment at which it was proven. The first fix was cruder, and caused [3158](3158-slow-agent-holds-a-drain.md).

**Not chosen.** Calling a ToR slow whenever a port is unreleased. Among thousands, some port always is.

**Cost.** Nine more bytes in a report. A trial lasts until the slowest agent's next read.

**Test.** `test_no_trial_passes_while_an_agent_is_held_up`, both cases seen to fail first. The Linux ToR's failed read has no test.
