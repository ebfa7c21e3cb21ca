# 592. A row behind a barrier could start a few microseconds late

**Found by** a model that tested the core: one of 400 random graphs started a row 2 µs late.

**Wrong guess.** That rounding lets a flow beat its least time. A margin changed nothing.

**Cause.** A row is first looked at once all that it waits for has started. That look was put a microsecond on, as a flow that has just started needs, even if a barrier had
just ended instead. If the row also waited for an older flow whose end nobody had asked for, each barrier cost that microsecond.

**Fix.** After a row with no flows, the look may come at once.

**Test.** `test_barriers_add_no_time` in `tests/e2e/test_jobs.py`.
