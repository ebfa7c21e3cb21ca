# 251. `unpin` and `undrain` were refused while 64 requests waited

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** With a switch paused, 64 pins waited for it. The `unpin` that would have ended them was refused, as was an `undrain`.

**Cause.** Only a cancel and changes of credentials counted as ways to end a wait.

**Fix.** So do `unpin`, `undrain` and `replica remove`, which ends a waiting `replica add`. None of them waits for a switch.

**Cost.** None.

**Test.** `Access.WaitingRequestsKeepOutNeitherOthersNorACancel`.
