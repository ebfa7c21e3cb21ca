# 3038. A backup with a long history drained racks that a new log had brought in

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** As 2107, once the backup followed over 512 requests.

**Cause.** The fix of 2107 knew the drain of an absent rack only by its lack of a record in a whole history.

**Fix.** A drain without a record is older than the backup's oldest one, whoever made it. So an `undrain` of that ToR with a later date ends it.

**Cost.** None.

**Test.** `Restores.ARackThatANewLogBroughtIn...` in `tests/controller/restore_test.cpp`.
