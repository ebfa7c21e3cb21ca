# 3098. `cluster restart` rolled through an edit that one share had missed

**Found by** a model that tested the fixes of credentials and restarts.

**How it showed.** It exited 0, and left switches that could not work with the leader.

**Cause.** The fix of bug 3078 held each file only against the first controller's, and the rule is not symmetric.

**Fix.** Each is held against every controller's, since any may lead.

**Cost.** None.

**Test.** `test_nothing_restarts_while_a_share_...` in `tests/e2e/test_restart_settings.py`. The tester's form of it failed before.
