# 3126. `backup` was refused while a job's circuits swapped ports

**Found by** a model that tested the operator's tools.

**How it showed.** "The backup could not be restored, as its wiring lacks the pin", for as long as a drain's swap lasted.

**Cause.** The backup's wiring had the job's new circuits, and its reservation the old ones.

**Fix.** Both have the new ones. It costs nothing.

**Test.** `JobInItsOwnWay.ABackupFromTheMiddleOfASwapRestoresIt`, seen to fail first.
