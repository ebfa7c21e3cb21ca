# 3035. A backup whose drains did not fit a later growth could not be restored

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** The restore was `invalid`, so its pins and tokens were lost. The advice to undrain could not help, as the drains were only in the file.

**Cause.** The fix of 2103 trimmed circuits, but drains were still taken all or nothing.

**Fix.** If the backup's drains alone strand a pair at the new size, those that take static or rotor paths are left out, and named. Where the cluster's own drains share the blame, it is still refused, as an undrain helps.

**Cost.** The operator must drain again any such part that is off.

**Test.** `Restores.DrainsThatAGrowthHasMadeUnsafe...` in `tests/controller/restore_test.cpp`.
