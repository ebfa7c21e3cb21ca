# 670. Each new leader counted a voter's silence afresh

**Found by** a model that checked promise 4 on real processes. It was never released.

**How it showed.** One of three voters lost power. The leader's service was restarted 15 s later, and another voter rebooted at 31 s. No spare had been called, so requests were refused until the first came back.
The manual says that a voter is replaced after 20 s. With 2% of packets lost on a busy machine, the lead moved four times in 20 s, so a swap could be put off for good.

**Cause.** Only a leader talks to every voter, and what it had seen ended with its term.

**Fix.** Each follower sends the other voters an `Echo` once a second. A new leader goes on from what it heard, less a second, and waits at least a second itself. The swap is the same, so no model changed.

| Not taken | Why |
|---|---|
| Carry the silences in heartbeats | It adds a field to the busiest message, for a rare event |
| Log that a voter has gone silent | It needs a new record, and an end for that record |
| Go by closed connections | A frozen process keeps them open |

**Limit.** A replica that has just started knows of no earlier silence. If it is elected, the count starts with its own start.

**Test.** `Spares.ANewLeaderCountsTheSilenceThatItSawAsAFollower`.
