# 337. `score` gave the whole run's direct share for any window

**Found by** a model that tested rehearsals and reports.

**How it showed.** A pair had a circuit for all its traffic before 400 ms, and `score --to-ms 400` printed 0.2.

**Cause.** The window was applied to needs alone.

**Fix.** Offered and direct bytes count only within it.

**Cost.** None.

**Test.** `test_a_window_has_its_own_direct_share` in `tests/e2e/test_true_verdicts.py`.
