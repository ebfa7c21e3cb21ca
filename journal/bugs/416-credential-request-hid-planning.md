# 416. A credential request hid later planning from a rollback

**Found by** a model that read the code, and repeated on real processes.

**How it showed.** A schedule was followed by `schedule resume` and `credential issue`. The planner then built four circuits, and the schedule was applied again. A rollback went back to before the first, and removed them all.

**Cause.** A move was put down to the very last request, and a request about credentials or replicas never counted.

**Fix.** It is put down to the last request that can have caused it. See [392](392-never-begun-schedule-hid-a-repeat.md).

**Cost.** None of its own.

**Tests.** `Rollbacks.SeeThePlanningThatAResumeLetGoOn...`.
