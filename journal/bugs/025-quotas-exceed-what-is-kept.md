# 25. The quotas admitted more notices than replicas kept for each other

**Found by** a model that tested access and files.

**How it showed.** With 4.3 million notices waiting, the replicas restarted 15 s apart. Part of the first job's million was then gone.

**Cause.** Two limits for one thing. The quotas allow 2 million, and then 1,024 for each of 4,096 jobs: 6.2 million. The store from which peers fetched
dropped its oldest beyond 4 million.

**Fix.** There is one store, the ledger that [the log](../notices-in-the-log.md) adds up to, and it applies the quotas itself. The forecaster has no quota any more, so it cannot
refuse what the ledger took. Under a flood it may drop notices that have already started, and no others.

**Cost.** At the full quota a snapshot is 175 MB.

**Tests.** `LoggedNotices.AllThatTheQuotasAdmitIsInASnapshot`, and `JobsThatFillTheQuotasLeaveRoomForOthers`, which moved there from the forecaster's tests.
