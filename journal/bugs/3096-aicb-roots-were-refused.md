# 3096. AICB roots given as `nan` or as ranks of the job were refused

**Found by** a model that tested imports, as a lead.

**How it showed.** The import stopped at the first such call.

**Cause.** The fix of 2605 knew only `None` and places in a group. AICB's `workload_applyer.py` hands `dst` to PyTorch, which takes it for a rank of the job.

**Fix.** `nan` means none. If any root of a kind of group is too high to be a place, all of that kind are ranks.

**Cost.** None. Roots that could all be places are still read as places.

**Test.** `test_roots_may_be_written_as_pandas_does` and the next one in `tests/e2e/test_job_imports.py`, seen to fail first.
