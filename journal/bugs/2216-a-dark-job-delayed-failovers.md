# 2216. One job that could not move delayed every other job's failover

**Found by** a model that tested the core.

**How it showed.** A job with plenty of room moved up to a second late.

**Cause.** A search that found nothing put off the next, for all jobs.

**Fix.** Each job has its own time to retry. A newly broken circuit gets a quick search at once, ahead of any other.

**Cost.** None.

**Tests.** `MovingJobs.AJobThatCannotMoveDelaysNoOther`.
