# 2604. One microbatch took longer than two

**Found by** a model that tested imports and reports.

**How it showed.** In 16 stages, it took 688 ms, and twice the work 91.

**Cause.** Microbatches were found by their repeats. A single one has none, so it took in the optimizer's lines, and each stage waited for those of the last.

**Fix.** The lines that AICB writes once are known by their names, and those in front also by having no forward pass. Repeats remain the fallback.

**Cost.** With one microbatch, a last line under another name still counts as a layer, as nothing tells it from one.

**Test.** `test_the_work_of_an_iteration_is_no_part_of_a_microbatch` in `tests/e2e/test_job_imports.py`.
