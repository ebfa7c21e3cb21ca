# 156. Under a new leader, a pause was `done` while a frozen switch had moves left

**Found by** a model that tested the core.

**How it showed.** A pause rightly waited for a stopped switch. After the leader was restarted, the same pause was `done`. The switch woke, and lit two circuits.

**Cause.** A switch counted as frozen only if this leader had heard it, and as dead otherwise.

**Fix.** A silent switch counts as frozen unless its connection has broken or been refused. The transport reported a handshake that timed out in the same way, which would have brought the bug back 30 s after a
replica's restart. A replica is no longer told of that.

**Cost.** A new leader cannot know whether a frozen switch has moves left, so a pause waits for it either way. In virtual time nothing refuses a connection, so there a pause also waits for a switch
that died before the election.

**Test.** `APauseWaitsForAFrozenSwitchThatItsLeaderHasNeverHeard` in `tests/sim/outcomes_test.cpp`. The handshake, and a dead switch under a new leader, were tried once on a live cluster, and have no test.
