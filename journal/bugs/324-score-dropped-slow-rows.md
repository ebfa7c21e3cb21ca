# 324. The score dropped rows under 1 Mb/s

**Found by** a model that tested rehearsals and reports.

**How it showed.** A pair sent 90 Gb/s as 100,000 rows of 0.9 Mb/s. The score found no need, so `compare --policy none` passed every limit, and `trace stats` found no hot spot.

**Cause.** Each row's rate was rounded down to whole Mb/s before the sum. Also, a null direct share passed `--min-direct-share`.

**Fix.** Both add up bits a second. A direct share that does not exist fails that limit.

**Cost.** Scores of rows at odd rates can move in the last digit. `--min-direct-share` now fails on a trace of flows alone.

**Test.** `test_many_slow_rows_add_up` and `test_a_direct_share_that_does_not_exist_meets_no_limit` in `tests/e2e/test_true_verdicts.py`.
