# 593. A trace of 8 MB took minutes to load

**Found by** timing each offline command on large and odd inputs.

**Cause.** The limit on the ToRs of all groups counted a ToR once in each group. A `tors` cell that repeats `0-4095` 4,000 times costs 16 million steps to read, and counted as 4,096. 300 such rows had not loaded after 30 core-seconds.

**Fix.** Repeats count.

**Test.** `test_repeated_tors_count_against_the_limit_of_groups` in `tests/e2e/test_jobs.py`.
