# 3039. A restore's advice to undrain brought no circuit back

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** With planning paused, 1.8% of a pair went on dropping after the `undrain`. The next backup then replaced the only file that had the circuit.

**Cause.** The note that the fix of 2136 added counted on the planner.

**Fix.** It also says to restore again, before the next backup.

**Cost.** None.

**Test.** `Restores.NameTheCircuitsOfAWaitingDrain...` in `tests/controller/restore_test.cpp`.
