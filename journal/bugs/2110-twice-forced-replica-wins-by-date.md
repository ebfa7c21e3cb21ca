# 2110. A replica that was forced twice took the switches by its date

**Found by** a model that tested the core.

**How it showed.** It had been given up, and the survivors had served. With either side's date an hour off, its return took the switches and lost their writes.

**Cause.** A switch stayed with the first of two resumes only if their counts were equal. Otherwise the date decided.

**Fix.** A resume [lists the generations that it heard of](../judging-resumes.md), and a switch leaves a forced generation only for a resume that lists it. Replicas take no term from the replies of a resume that missed theirs,
and `force-resume` leaves out its log if most switches obey the other.

**Cost.** A resume that was forced while a switch was off, and missed that switch's generation, needs one more `force-resume`. Resumes from 0.7.0 list nothing, and are judged as before.

**Tests.** `NorDoTwoResumesWithAClockThatWasAhead` in `tests/sim/switch_quorum_test.cpp`, and `forced WRONG_CLOCK FORCED_TWICE` in `spec/check`.
