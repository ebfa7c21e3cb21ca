# 2605. The root of an AICB collective was ignored

**Found by** a model that tested imports and reports.

**How it showed.** Every slice of ZeRO's gradients was reduced to the first ToR.

**Cause.** The columns `src` and `dst` were not read. AICB's source showed two more gaps: a computation's `_elapsed_time` was not read, and two of PyTorch's names for collectives were refused.

**Fix.** All are read. A root counts within its group, as AICB's generator has it. A workload's times are nanoseconds, and those of a run's log milliseconds.

**Cost.** A call with another root than the first takes time for each rank to import.

**Test.** `test_a_collective_begins_or_ends_at_its_root`, `test_the_times_of_computations_count_in_a_workload_and_in_a_log` and `test_calls_may_have_the_names_of_pytorch` in `tests/e2e/test_job_imports.py`.
