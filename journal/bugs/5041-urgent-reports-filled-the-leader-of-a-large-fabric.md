# 5041. Urgent reports filled the leader of a large fabric

**Found by** the hops of a rehearsed `squeeze` at 16,384 ToRs, in which 8,256 of 695,000 needs were never met. The median need spent 17 ms between its host and the leader, and 1 ms waiting for the planner.

**Cause.** Each of 16 hosts sent 4,000 urgent reports a second, whatever the fabric's size. With the collectors' updates, those messages took 44% of the time in which the leader reads, and their rows 58%. So a queue stood, and grew with each burst.

**Fix.** From 8,192 ToRs, the gap between a host's urgent reports grows with the fabric, up to `batch_us` at 16,384. See [large-fabrics.md](../large-fabrics.md).

**Test.** `Reporter.SendsFewerUrgentReportsInAFabricThatFillsTheLeader`.
