# 2610. The delay of a row that waits for nothing was ignored

**Found by** a model that tested imports and reports.

**How it showed.** A first collective with a `delay_us` of 30 ms ended at once.

**Cause.** A delay was added only to the ends of awaited rows, and read only in a file with `after`.

**Fix.** The reader adds such a delay to the row's start, so every command sees it.

**Cost.** A file of jobs whose `delay_us` meant something else must rename that column.

**Test.** `test_the_delay_of_a_row_that_waits_for_nothing_counts_from_its_start` in `tests/e2e/test_jobs.py`. The rule by which `test_rows_start_on_time_and_take_as_long_as_in_the_full_engine` works out starts had the same mistake, and now adds the delay. Its rows and limits are as they were.
