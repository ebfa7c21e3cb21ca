# 259. After the date was put right, `history` and the log kept the wrong one

**Found by** a model that tested the core.

**How it showed.** Replicas started with a date one day slow, which was then put right. `history`, the log and `/v1/live` stayed a day behind until the process restarted.

**Cause.** A process's clock starts at the date and never steps. These showed it as a date. The fix of [bug 80](080-start-date.md) covered only `--at`.

**Fix.** One rule: a time that a person gives or reads, or that must outlast the process, is the present date. Spans and deadlines stay on the steady clock. The controller reads the date through `DateReader`,
and the runtime through `date_now()`, `date_at()` and `clock_at()`. A search found one more place: the date of a forced resume.

`replay --at` is left alone. The command has just started, so its clock is the date, and every machine must read the same instant from the option.

**Cost.** Times in the history and the log can go back when the date does. `number` gives the order of requests.

**Test.** `test_the_history_the_log_and_the_live_figures_follow_the_date` in `tests/e2e/test_set_date.py`.
