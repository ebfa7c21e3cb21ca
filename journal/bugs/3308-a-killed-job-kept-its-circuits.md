# 3308. A job that began again kept its killed run's circuits

**Found by** a model that tested the fix of [3187](3187-a-step-replaced-its-jobs-reservation.md), which caused it.

**How it showed.** `reserve_job.py` was killed, and started again at once on other ToRs with a lower priority. It went on renewing the first run's pairs and priority, so another job was refused.

**Cause.** A step took whatever no running step needed for a reservation that the user had made.

**Fix.** A killed step's note stays behind, and says what it had added. The next step to begin or renew takes that back, and removes the note. Its first rule for telling an outdated note caused [3314](3314-a-killed-step-released-a-later-reservation.md).

**Cost.** One more look through `$TMPDIR` for each renewal.

**Test.** `test_a_job_that_was_killed_and_begins_again_keeps_nothing_of_its_first_run`, seen to fail first.
