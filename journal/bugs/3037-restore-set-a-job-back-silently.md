# 3037. A restore silently replaced a job's later reservation

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** The job had its old pair again, and a minute in place of a day. A later pause also ended with no note.

**Cause.** The fix of 2136 compared only the names of jobs.

**Fix.** A note names each job whose last request differs, and says when planning is resumed.

**Cost.** None.

**Test.** `Restores.NameAJobThatIsSetBack...` in `tests/controller/restore_test.cpp`.
