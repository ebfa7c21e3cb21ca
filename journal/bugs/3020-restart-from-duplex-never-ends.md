# 3020. A restart from duplex to one-way never ended

**Found by** a model that tested the operator's tools.

**How it showed.** Under traffic, `cluster restart` stopped at the first demand-aware switch, while `status` was healthy.

**Cause.** The restarted leader committed one-way circuits, which switches that were still duplex could not light.

**Fix.** See [settings that processes must share](../joint-settings.md). `status` now names a process that cannot work with the leader.

**Cost.** The edit stops traffic briefly, and needs `--force` under load.

**Test.** `tests/e2e/test_restart_settings.py`, which failed on 0.7.0.
