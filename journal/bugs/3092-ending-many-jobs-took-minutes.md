# 3092. A large job that had to end many small ones searched again for each

**Found by** a model that timed the leader's turns at the stated limits: 4,096 ToRs, 61,440 reserved circuits, and 1,023 jobs.

**How it showed.** The reservation had no answer after 8 s. By the work of one attempt, it needed about two minutes. Other new jobs and drains of reserved parts wait behind a search.

**Cause.** Each job that might stay cost a whole placement, even if it plainly left a ToR too few ports.

**Fix.** Those ports are counted first. A job that passes the count and is still in the way costs an attempt as before.

**The leader's loop.** The longest turn of each request was 1 to 92 ms, with the planner in the same thread. A live cluster of that size kept its term through a reservation, renewals, drains, a backup and a restore.
But only changes of reservations warned the followers of their pause by the number of reserved circuits. Backups, restores, rollbacks and the read for a dry run now do so too. That has no test.

**Cost.** Above 16,384 reserved or pinned circuits, a leader that dies during one of those is replaced up to 0.5 s later.

**Test.** `ManyRivals.ALargeJobEndsThemWithoutASearchForEach`, seen to fail first.
