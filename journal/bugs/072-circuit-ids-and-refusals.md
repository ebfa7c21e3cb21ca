# 72. Circuit ids repeated, and an error hid the Refusal

**Found by** a model that tested the clients and connectors.

**How it showed.** After a restart of `heliostat tor`, another circuit came with an id that the agent had had. An agent that had sent on after a bad packet got `ECONNRESET`, and no reason.

**Cause.** Ids counted from 1 in each process. Closing a Unix socket with unread packets resets its peer.

**Fix.** Ids count from the boot's random number, below 2^52. After a `Refusal` the socket is shut for writing, stays open for a second, and is emptied before it closes. The next
agent is served meanwhile. The switch's grant would not do as an id, since a circuit that a drain withheld comes back under the same one.

**Cost.** A few bytes in each message that has an id.

**Tests.** `OutsideDriverTest.AnotherBootGivesOtherCircuitIds` and `ARefusalReachesAnAgentThatHasGoneOnSending`.
