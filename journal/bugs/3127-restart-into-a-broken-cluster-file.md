# 3127. `cluster restart` stopped processes whose other files did not load

**Found by** a model that tested the operator's tools.

**How it showed.** With a typo in the shares' `cluster.toml`, an edit that restarts all at once stopped all 20 processes, and none came back.

**Cause.** The fix of bug 3099 had each process try only its `fabric.toml`.

**Fix.** It now loads what a start loads: the cluster, its own key, and `tors.toml` or `devices.toml` if its role reads one.

**Cost.** Each process builds the fabric's tables once more before a restart, on another thread.

**Test.** `test_nothing_restarts_into_another_file_that_does_not_load` in `tests/e2e/test_restart_settings.py`, seen to fail first.
