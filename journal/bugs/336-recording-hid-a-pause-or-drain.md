# 336. A recording said nothing of a pause or a drain that came during it

**Found by** a model that tested rehearsals and reports.

**How it showed.** Planning was paused for 2.3 s of a 4 s replay. The result charged 455 unmet needs to the policy, with no warning. A drain did the same, and `crosscheck` would have taken it.

**Cause.** The recording kept only the last state of the pause, and read drains only before the start.

**Fix.** Both draw a warning. Such drains are in `setup.drained_later`, and `crosscheck` refuses them.

**Cost.** None. Drains were read once a second, so a shorter one could pass unseen: [bug 375](375-brief-drain-or-policy-not-recorded.md).

**Test.** `test_a_recording_names_a_pause_and_a_drain_that_come_during_it` in `tests/e2e/test_record.py`.
