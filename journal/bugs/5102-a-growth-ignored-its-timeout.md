# 5102. A growth waited 120 s for its restart, whatever `--timeout` said

**How it showed.** With a new device that did not answer, `fabric apply --timeout 15` failed after 120 s. No option could lengthen the wait either.

**Fix.** `--timeout` now bounds that wait too. Without it, the wait is still 120 s: the usual 30 would be too short for a long lease.

**Test.** `test_the_wait_for_the_restart_ends_with_the_timeout`.
