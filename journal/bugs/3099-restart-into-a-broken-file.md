# 3099. `cluster restart` stopped processes whose file could not serve

**Found by** a model that tested the fixes of credentials and restarts.

**How it showed.** With a typo in every share, all processes restarted at once, and none came back.

**Cause.** The fix of bug 3078 took a file that did not load for no answer, and compared no sizes.

**Fix.** The process answers with the reason, and the command then restarts nothing, forced or not.

**Cost.** None.

**Test.** `test_nothing_restarts_while_a_share_...` in `tests/e2e/test_restart_settings.py`. The tester's form of it failed before.
