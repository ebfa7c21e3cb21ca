# 2707. False alarms from `ping` and `replay`

**Found by** a model that tested the pages and commands.

**How it showed.** `ping` exited 1 on a healthy fabric with only rotors. With an absent host off, `replay --out` warned that reports did not arrive.

**Cause.** The default path was static whatever the fabric had, and reports were expected of absent ToRs.

**Fix.** `ping` takes a kind of path that exists, and only installed ToRs count.

**Cost.** None.

**Test.** `tests/e2e/test_cluster_folders.py`, which failed on 0.7.0. Also `tests/e2e/test_absent_tors.py`.
