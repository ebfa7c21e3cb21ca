# 407. `force-resume` gave up a voter that was added before the upgrade

**Found by** a model that tested the operator's tools.

**How it showed.** Spare 3 was made a voter under 0.5.0, from another copy of the folder. After the upgrade it was down when replicas 0, 1 and 2 lost their data.
`status` advised a bare `force-resume`, which founded an empty log. A pin that had ended `done` was gone once 3 was added again.

**Cause.** The switches listed 3 as a voter, but the list was read only if their count of changes of voters was above that of the best log. An upgraded log counts from 0.

**Fix.** Counts are compared only within one log. If the switches have obeyed another, each of its voters that the best log lacks must answer or be named.
That also covers copies from before the upgrade in place of empty folders. The shares' record of bug 382 goes by the members and not by the count, so it does not have this mistake.

**Cost.** None.

**Test.** `ResumeAfterUpgrade` in `tests/operator/forced_resume_test.cpp`.
