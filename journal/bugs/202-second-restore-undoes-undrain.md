# 202. A second restore undid an undrain, and put back old settings

**Found by** a model that tested access, backups and upgrades.

**How it showed.** Two backups had the same drain and policy. The first was restored, the spine undrained and another policy applied. Restoring
the second drained the spine again, and put the old policy back.

**Cause.** The merge asked whether the backup had seen the log's drains, but never whether the log had seen the backup's drains or settings.

**Fix.** One rule serves both sides: a drain stays unless the other side has had that very request, and an `undrain` since. The log's
settings stay if it has had the backup's last `fabric apply`, and another since.

**Cost.** None. If the histories no longer overlap, the drain stays, which is the safe side.

**Tests.** `ASecondUndoesNoChangeToDrainsAndSettingsThatTheFirstBrought` in `tests/controller/backup_test.cpp`.
