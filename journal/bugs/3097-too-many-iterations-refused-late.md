# 3097. Too many iterations were refused late

**Found by** a model that tested imports, as a lead.

**How it showed.** The refusal came after 19 s and 1.3 GB.

**Cause.** Rows were built until the limit was reached.

**Fix.** Every iteration takes as many rows, so the first shows how many fit, and the refusal says so.

**Refuted beside it.** A job with one flow of 10<sup>16</sup> bytes was said not to end. It lasts 3.7 hours, and the fast engine ends it in 18 core-seconds, against 2.0 for a tenth of it and 0.3 for a hundredth. The full engine took 7 s for a thousandth, so it would need about two hours.

**Cost.** None.

**Test.** `test_too_many_iterations_are_refused_after_the_first` in `tests/e2e/test_job_imports.py`, seen to fail first.
