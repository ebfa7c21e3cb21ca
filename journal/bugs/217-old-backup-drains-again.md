# 217. Restoring a backup of 0.5.0 drains a spine again

**Found by** a model that tested the newest fixes.

**How it shows.** Under 0.5.0: a drain, 1,000 requests, a backup, the undrain, 600 requests. After the upgrade, `restore --undo-later` drains the spine again, with no note.
By reading, the backup's settings come back too. A token that was revoked in between stayed revoked.

**Cause.** Since 205, `follows` wants all of the backup's ids remembered, and 0.5.0 kept only 1,024. `plan_restore` uses the same function for `earlier`, so it merges the
backup as another log's. 205's stated cost names only the file name. With a full history, the last id (or the newest 512) could do, as before.

**How often.** It needs 512 to 1,024 requests between the backup and the upgrade. With a backup of few requests, the undrain stays. Before the fix of 205: passes, so this is new.

**Fix.** For a backup of 0.5.0, `follows` also accepts a log that remembers its last id, if the history's numbers leave room for all of the backup's
requests before the log's other ids. An emptied log that was sent the last request again has too few numbers.

**What would not do.** The newest 512 ids: only 424 are left in this case. The last id alone: that brings back part of 205.

**Cost.** None known. A backup with no history, of a log that 0.4.0 wrote, still needs all of its ids remembered.

**Tests.** `test_a_backup_whose_oldest_request_ids_...` in `tests/e2e/test_upgrade_from_0_5.py`, and `IdsThatAnOldReleaseForgot...` in
`tests/controller/backup_test.cpp`.
