# 3048. A drained ToR that sends is safe once its outside agent goes

**Found by** a model that tested the connectors, as part of bug 3023. It is open.

**How it showed.** ToR 0 was drained, and not safe since it still sent. Five seconds after its agent exited, it was `safe`.

**Cause.** A stale ToR that no switch can reach counts as off, and one without its agent tells the switches that it is down.

**What was considered.** Never counting an unmetered ToR as off would make a safe ToR unsafe again when it is switched off. The leader would have to log whether its traffic had stopped first.

**Test.** `test_a_drained_tor_that_sends_is_not_safe_once_its_agent_goes`, an expected failure.
