# 2609. Reshaping dropped a job's computing

**Found by** a model that tested imports and reports.

**How it showed.** A job of 50 ms took 0.008 ms after `--scale 2`.

**Cause.** Rows that send nothing were skipped unless they had an id. `played-trace.csv` lacked them too.

**Fix.** Such a row of a job is cut, sped up and written like any other. Keeping them in every format was wrong: a coflow gained rows for its traffic within racks. The played trace has one for each job that computes before or after its traffic. It does not reach to the end of the last flow, or a faster fabric could not shorten the job.

**Cost.** None.

**Test.** `test_reshaping_keeps_a_jobs_computing` and the test after it in `tests/e2e/test_jobs.py`.
