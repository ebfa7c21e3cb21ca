# 669. A column named `delay_ms` was ignored

**Found by** a model that tested the core. A job with a delay of 30 ms took 1 µs.

**Cause.** A trace may have columns that mean nothing to us, and only those that look like a duration were refused.

**Fix.** Beside `after`, a column that looks like a delay must be `delay_us`. Beside `id`, one like `depends_on` must be `after`.

**Test.** `test_a_misnamed_column_is_not_ignored` in `tests/e2e/test_jobs.py`.
