# 3027. A restart stuck on a shorter report period

**Found by** a model that tested the operator's tools.

**How it showed.** With `report_period_us` and `stale_after_ms` cut to a tenth, `cluster restart` exited 1 on an idle fabric.

**Cause.** Controllers and collectors restart first, and then took every host for stale.

**Fix.** See [settings that processes must share](../joint-settings.md).

**Cost.** The edit stops traffic briefly, and needs `--force` under load.

**Test.** `tests/e2e/test_restart_settings.py`, which failed on 0.7.0.
