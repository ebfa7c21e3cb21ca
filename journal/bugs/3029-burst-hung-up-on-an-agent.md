# 3029. A burst of messages hung up on an outside agent

**Found by** a model that tested the connectors.

**How it showed.** With 248 circuits, an agent that took 1 ms over each was cut off in 5 of 5 connections.

**Cause.** A full socket, at about 278 packets, counted as an agent that had stopped reading.

**Fix.** Up to 4,096 messages wait in the process.

**Cost.** An agent that never reads is dropped later. Its leases lapse as before.

**Test.** `OutsideDriverTest.KeepsABurstForAnAgentThatIsSlowToReadButNotForEver`.
