# 3048. A drained ToR that sends is safe once its outside agent goes

**Found by** a model that tested the connectors, as part of bug 3023.

**How it showed.** ToR 0 was drained, and not safe since it still sent. Five seconds after its agent exited, it was `safe`.

**Cause.** A stale ToR that no switch can reach counts as off, and one without its agent tells the switches that it is down.

**Fix.** The host remembers whether its counters last showed traffic, and if so reports its own drain as in use. A host that the switches still hear then passes for off only if it is drained and was last seen idle. The host keeps this, so no election loses it.

**Not chosen.** Never counting an unmetered ToR as off would make a safe ToR unsafe again when its agent is stopped. I had thought that the leader would have to log when the traffic stopped, but the host knows.

**Cost.** A ToR that lost its agent while it sent, or whose host has restarted since, is not `safe` until the agent is back or `heliostat tor` stops too. Nor is any other drained ToR, as it may be their sender.

**Test.** `test_a_drained_tor_that_sends_is_not_safe_once_its_agent_goes`, which was an expected failure.
