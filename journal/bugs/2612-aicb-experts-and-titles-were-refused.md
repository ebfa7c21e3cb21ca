# 2612. AICB's CSV was refused with experts, or under a title

**Found by** a model that tested imports and reports.

**How it showed.** The errors spoke of a group of 0 ranks, and of a workload of the kind `sep=,`.

**Cause.** AICB gives no size for expert groups, and nothing else in the file implies it. The file's form was told by its first line alone.

**Fix.** `--expert-ranks` gives the size, and the error names it. The form is told by the first line that fits either.

**Cost.** One more option.

**Test.** `test_an_option_gives_the_size_of_expert_groups_that_the_calls_lack` and `test_calls_may_stand_under_a_title` in `tests/e2e/test_job_imports.py`.
