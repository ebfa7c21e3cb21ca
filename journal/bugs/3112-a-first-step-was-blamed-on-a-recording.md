# 3112. A schedule's bad first step was blamed on a recording

**Found by** a model that tested the fix of bug 2512.

**How it showed.** With `fill_from_percent = 0`, a staged step at zero that named an absent ToR exited 1 with "the recorded state cannot be set up", and not 2.

**Cause.** That fix sets such a step up as a recording's wiring is.

**Fix.** A step that names an absent ToR stays in its schedule, which the leader refuses. The loader catches every other mistake that an empty cluster could.

The tester also saw `compare` prefer a staged step at zero to the same one unstaged. That is what the fix of 2512 means, and the file format's page now says so.

**Cost.** None.

**Test.** `test_a_bad_first_step_is_blamed_on_its_schedule_where_the_fabric_starts_lit` in `tests/e2e/test_true_verdicts.py`, seen to fail first.
