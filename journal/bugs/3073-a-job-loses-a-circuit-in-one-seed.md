# 3073. In fault seed 12294, a job loses a reserved circuit

**Found by** the search for a planted bug, which ran past the 5,000 seeds of CI.

**How it shows.** The trial of reservations says "job job3 has lost 2->6 on spine 4". The seed passes on 0.7.0.

**Open.** It has not been traced. Jobs are now rearranged where they fit no other way (2218), so either the leader or the check may be wrong.

**Test.** The expected failure in `tests/e2e/test_failing_seeds.py`.
