# 168. With 4,096 jobs waiting, an empty call took another job's notices from the planner

**Found by** a model that tested the core.

**How it showed.** One more job sent a file with no usable row. `notices ready` for the first job then said that it had sent nothing.

**Cause.** No quota counts a call without notices, but the forecaster made room for its job all the same, by forgetting the idlest one.

**Fix.** Such a job gets only a place that is free, or whose job has no notice left to start.

**Cost.** None.

**Test.** `AJobWithNoNoticesTakesThePlaceOfNoJobThatHasSome` in `tests/forecast/notices_test.cpp`.
