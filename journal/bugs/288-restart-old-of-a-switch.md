# 288. `restart-old` did not give a switch or host its old disk

**Found by** a model that tested the rehearsal commands, as a lead.

**How it showed.** A rehearsal gave it an empty disk, and a live run its present one.

**Cause.** Only the replicas' disks were copied as the trace began.

**Fix.** That of any target of `restart-old` is, in both.

**Cost.** None.

**Test.** `test_a_switch_that_restarts_with_an_old_disk_does_not_get_an_empty_one` in `tests/e2e/test_true_verdicts.py`.
