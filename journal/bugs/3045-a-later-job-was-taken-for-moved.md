# 3045. A rollback took a later job for one that had moved

**Found by** a model that tested the core.

**How it showed.** A job that was made after a schedule held the port of an earlier circuit. The rollback was `done` without that circuit, where it must be `invalid`.

**Cause.** The fix of bug 2223 guessed that a job had moved if the earlier wiring had any circuit of its pair. The reference model had been given the same guess, and so agreed.

**Fix.** The log records the circuits that each job has been moved off, and only those count. The answer also counts such a circuit if it is left out. The model keeps its own record of the moves.

**Cost.** One more list in the entry of a job that has moved.

**Tests.** `Reserving.ALaterJobForAPairThatWasWiredMakesARollbackInvalid`.
