# 193. A repeated request hid a backup's history from its restore

**Found by** a model that tested access, backups and upgrades.

**How it showed.** After every disk was lost, a client repeated its last request with its id, before the restore. The restore brought no history
back, and `backup` refused to replace that file ever after.

**Cause.** `RequestHistory::recover` knew a record by its id, and `Backup::lists` by its id and time. The first took the history for
present, and the second for missing.

**Fix.** Both use `is_among`, which compares id and time. The repeat is a record of its own.

`backup` also refused its file after a restore into a history that was full, which takes in no older records. `follows` now accepts a full
history if the log remembers all of the backup's recent request ids.

**Cost.** None.

**Tests.** `ARequestThatIsRepeatedBeforeARestoreHidesNoHistory` and `OneThatIsRestoredIntoAFullHistoryCanBeReplaced` in
`tests/controller/backup_test.cpp`.
