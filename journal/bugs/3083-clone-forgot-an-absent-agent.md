# 3083. A clone forgot that a ToR's outside agent was away

**Found by** a model that tested the operator's tools.

**How it showed.** Circuits to that ToR were confirmed, and `status` said nothing.

**Cause.** Each kept record names its cluster, and another cluster's is ignored. This one describes the machine.

**Fix.** It is read whichever cluster wrote it, with the lease that it holds. The other records belong to a log or its credentials, and stay as they were.

**Cost.** A new cluster on an old data folder waits for that ToR's agent too, until the file is deleted.

**Test.** `test_a_clone_remembers_that_an_agent_has_gone` in `tests/e2e/test_outside_agent.py`, seen to fail first.
