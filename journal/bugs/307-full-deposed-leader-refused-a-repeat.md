# 307. A deposed leader with 64 open requests refused the repeat of a committed one

**Found by** a model that fixed bugs, as a lead beside bug 281. Another repeated it in the simulator. It was not tried on real processes.

**How it showed.** A leader held 64 requests that waited for a switch, and was paused and cut off. Its successor committed a request. The old leader woke,
got the repeat, and answered `refused`, which says that a request has had no effect.

**Cause.** The limit on open requests was applied on arrival, against the leader's own log, before it had confirmed that it leads.

**Fix.** That refusal waits for the same confirmation as any other answer. At most 64 wait for each credential. Beyond that, the leader says only that it
did not take this attempt, and the client goes on as it does without a leader.

**Cost.** Such a refusal takes a round trip, and waits for the changes ahead of it to commit.

**Test.** `Access.ADeposedLeaderThatIsFullDoesNotRefuseTheRepeatOfACommittedRequest`.
