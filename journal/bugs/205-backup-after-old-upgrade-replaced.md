# 205. One repeated request let an emptied cluster's backup replace the good one

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A cluster was backed up just after an upgrade from 0.4.0, and lost its disks. A client repeated the last request with its id.
`backup` then replaced the only copy of the pins.

**Cause.** The log of 0.4.0 has no history, so `follows` asked only whether the backup's last request id was remembered. It did the same once
the new log's history had moved past the backup's.

**Fix.** In both cases the log must remember all of the backup's recent ids.

**Cost.** 0.5.0 forgot old ids. So a backup that it wrote over 512 requests before the upgrade may need a new file name.

**Tests.** `OneRepeatedRequestDoesNotPassForTheLogThatHadIt` in `tests/controller/backup_test.cpp`.
