# 21. A rolling restart lost notices

**Found by** a model that tested access and files.

**How it showed.** A job sent 6,000 notices, one a request, and each was `done`. After `cluster restart controller`, the leader held 455.

**Cause.** Notices lived in memory only. A restarted replica fetched them from the others, one round trip for each request, but called
itself ready as soon as it had the log. The command then restarted the next, and the last full copy went before it had been fetched.

**Fix.** Notices are entries of the log, and part of its snapshots ([the design](../notices-in-the-log.md)). A replica that has the log has
them, so `ready` needs no second condition, and the fetching is gone. Making `ready` wait for the fetch was weighed. It would have cured this
script and none of bugs 22 to 25.

**Cost.** See the design.

**Tests.** `NoticeDelivery.TheyOutliveARollingRestartAndARepeatThenChangesNothing`, and `test_notices_and_their_request_ids_outlive_restarts`.
The fault simulation's scheduler now counts a job's notices at the leader after each call that was `done`.
