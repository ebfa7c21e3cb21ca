# 242. A restore lost an acknowledged growth, and a repeat said that the log was ready

**Found by** a model that tested the operator's tools.

**How it showed.** After lost disks and a restore, `fabric apply` under its old id said to restart with 24 ToRs. Every replica then exited with "the log is for 16 ToRs".

**Cause.** A backup had the request's id, but not the growth. The answer to a repeat did not look at the growths.

**Fix.** A backup holds the growths that are ahead, and a restore adds them to the log's own. One that the merged drains do not fit is left out, with a note.
A repeat says "ready" only if the log is, and otherwise ends `replaced`, as after a backup of 0.5.0.

**Not taken.** A second entry for the growths, as a leader could die between the two.

**Cost.** Backups are at version 4, and a restore's entry has one more field at its end. Both earlier forms are still read.

**Test.** `Backups.AGrowthComesBackOrItsRepeatSaysThatItHasNot`, and `test_a_restore_brings_back_a_growth` in `tests/e2e/test_recovery_on_machines.py`.
