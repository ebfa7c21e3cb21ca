# 3033. A shorter `quiet_after_ms` dropped traffic

**Found by** a model that tested the operator's tools.

**How it showed.** After an edit from 2,500 ms to 250, `cluster restart` dropped over 0.5 GB between running ToRs, and exited 0.

**Cause.** A process beats at a quarter of its own `quiet_after_ms`, and its peers judge it by theirs. Restarted switches took the hosts for dead between two heartbeats.

**Fix.** See [settings that processes must share](../joint-settings.md).

**Cost.** A change of more than twofold stops traffic briefly, and needs `--force` under load. Steps of twofold need neither.

**Test.** `tests/e2e/test_restart_settings.py`, which failed on 0.7.0.
