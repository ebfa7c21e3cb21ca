# 135. A hung outside agent kept the socket

**Found by** a model that tested the clients and connectors.

**How it showed.** Its replacement got no `Welcome`, and `status` was healthy.

**Cause.** The connection closed only when its buffer was full. Leases are sent only after a `Demand`, so it never filled.

**Fix.** An agent that sends nothing for 5 s, or for a lease if that is longer, is refused. Taking the newest connection at once would let two live agents throw each other out.

**Cost.** An agent that pauses for so long must connect again.

**Tests.** `OutsideDriverTest.ASilentAgentIsNamedAndThenMakesWayForTheNext`.
