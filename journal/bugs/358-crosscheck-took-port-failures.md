# 358. `crosscheck` blamed the rate model for the drops of failed ports

**Found by** a model that tested rehearsals and reports.

**How it showed.** With `port_failure_period_ms`, a rehearsal dropped 392 MB, the packets none, and the engines were said to disagree.

**Cause.** It refused faults and drains, but not this setting.

**Fix.** It refuses such a fabric too.

**Cost.** None.

**Test.** `test_a_run_with_failing_ports_is_refused` in `tests/e2e/test_crosscheck.py`.
