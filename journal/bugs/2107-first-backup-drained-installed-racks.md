# 2107. A cluster's first backup drained racks that had been brought in since

**Found by** a model that tested the operator's tools.

**How it showed.** After the restore, 35% of the traffic dropped, and no note said why.

**Cause.** A drain ended in a merge only if the other side had the record that made it. Nobody asks for the drain of an absent rack, so it has none.

**Fix.** Such a drain is the same one in every log of a cluster, so either side's `undrain` ends it. That mends the mirror case too: a new log whose fabric file still calls the racks absent,
and a backup from after they were brought in. If the `undrain` was lost with the log, the drain does come back, and the note names it.

**Cost.** None.

**Test.** `Restores.RacksThatWereBroughtInStayIn` in `tests/controller/restore_test.cpp`.
