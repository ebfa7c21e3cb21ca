# 254. A backup of 0.5.0 brought the old cluster's tokens into a clone

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** A clone lost its disks, and a backup from before the cloning was restored. The old cluster's operator token then worked on the clone. With its log intact, the clone took none.

**Cause.** Such a backup names no cluster, and an empty log took any for its own.

**Fix.** A cluster that 0.6.0 made or cloned never ran 0.5.0, so no such backup is its own. Its authority's certificate now says so in a comment, which every copy of the folder has.
The rest of the backup is restored, with a note.

**Not taken.** Comparing the certificate's date with the backup's, which rests on clocks.

**Cost.** A backup of 0.5.0 brings no token into a cluster from a new `cluster init` either, like any other backup.

**Test.** `test_its_backup_brings_no_token_into_a_clone_...` in `tests/e2e/test_upgrade_from_0_5.py`.
