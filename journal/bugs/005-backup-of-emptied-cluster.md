# 5. A backup of an emptied cluster replaced the good one

**Found by** a model that tested the operator's tools.

**How it showed.** Every replica lost its disk, and the new log halted. A nightly `heliostat backup FILE` exited 0, and put the empty state over the only copy of the pins.

**Cause.** A backup was a plain read, and any file that began like a backup could be replaced.

**Fix.** Two parts, as neither is enough alone.

- A halted leader refuses a backup. This also covers HTTP, and jobs that write a dated file and delete the oldest.
- The command replaces a file only if the new backup comes after every request in the old one, as [backups.md](../backups.md) describes. An emptied cluster is
  not halted after `clear-halt`, nor if the switches restarted too.

**Cost.** Backups have format 3. After a loss, a nightly job fails until its file has been restored or moved. A halted cluster cannot be backed up.

**Tests.** `test_an_emptied_cluster_does_not_replace_its_backup`; `Backups.OneReplacesAnotherOnlyIfItHasAllItsRequests` and `ManyLaterRequestsDoNotHideWhichLogHasThem`.
