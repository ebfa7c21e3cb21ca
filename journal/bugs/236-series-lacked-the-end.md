# 236. The time series lacked the end of a long run

**Found by** a model that tested the rehearsal commands.

**How it showed.** A burst that ended a trace of 100 s dropped 14.6 GB, and the report said that nothing was dropped.

**Cause.** Samples were taken only at multiples of an interval, which doubles in a long run.

**Fix.** One more is taken when the run ends.

**Cost.** The last row may span less time than the others.

**Test.** `test_the_time_series_has_the_end_of_a_long_run` in `tests/e2e/test_true_verdicts.py`.
