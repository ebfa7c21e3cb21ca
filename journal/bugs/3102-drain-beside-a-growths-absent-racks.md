# 3102. A drain was not held against the absent ToRs of a growth that waited

**Found by** a model that tested the fix of bug 3082.

**How it showed.** A drain between the growth and its restart was called safe. With the new absent ToR it then left 30 pairs no path, so the hosts used it again.

**Cause.** Only the growth's own request knew of those ToRs.

**Fix.** Such a growth is logged with its fabric file, as one with its own matchings is. The count of paths adds those ToRs, for drains, growths and restores alike.

**Cost.** That file, in the log and in backups.

**Test.** `test_a_drain_must_fit_the_absent_racks_of_a_growth`. The tester's form of it failed before.
