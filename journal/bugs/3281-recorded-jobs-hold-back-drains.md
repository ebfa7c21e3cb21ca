# 3281. A recording's jobs held back the drains of `--faults`

**Found by** a model that tested the fix of bug 3274, which caused it.

**How it showed.** With 300 recorded jobs, a forced drain that was due at 40 ms was done at 750 ms in place of 375. The traffic had ended by then, so 4.2 GB of drops vanished.

**Cause.** Each job was renewed by a made-up fault at the start. Reservations are sent one at a time, and later requests queue behind them.

**Fix.** A recording's jobs are all set up before the trace, and are never played as faults. The results list what the set-up was told, at 0 ms.

**Cost.** The renewal was what gave a job its recorded time. It now stands for the whole run, as under a scheduler that renews it. A `release` in the faults file ends it. `ttl_ms` stays in `state.toml`, as a record.

**Test.** `test_recorded_jobs_hold_back_no_drain` in `tests/e2e/test_recorded_state.py`. `test_a_recorded_job_stands_until_it_is_released` replaces the test that expected a job to run out.
