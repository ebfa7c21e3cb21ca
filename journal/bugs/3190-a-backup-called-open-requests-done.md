# 3190. After a restore into a new log, a repeat said `done` for a circuit that was never lit

**Found by** a model that read the code, and repeated it on real processes.

**How it showed.** A schedule ended `committed`, as its switch was down. After a backup, the loss of every log and a restore, its repeat ended `done`, with the switch still down. So did a pin's, once the restore had been cancelled.

**Cause.** A backup stored every open request as done, since the restore would wire what it asked for.

**Fix.** It stays open, and its repeat is judged by the switches, as in the log that it came from.

**Cost.** Such a request ends `replaced` if the restore is cancelled or leaves a circuit out. The first form of this fix caused [3203](3203-open-request-ended-replaced-after-a-restore.md).

**Test.** `LateRepeats.RequestsThatWaitedDuringABackup...`, seen to fail first.
