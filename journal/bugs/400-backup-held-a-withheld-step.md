# 400. A backup held a withheld step as done

**Found by** a model that tested the operator's tools.

**How it showed.** A schedule's last step waited to remove a circuit, as the switch of its replacement had died. `backup` gave no note. `restore` of that file was accepted without `--undo-later`, and removed the pair's only lit circuit.

**Cause.** A backup applied the whole target to the wiring, and called a schedule running only until its last step had joined the target.

**Fix.** While steps count on earlier circuits, a backup leaves out each change of the target that would remove a circuit, and names the last schedule as running.
So it prints the note, its restore needs `--undo-later`, and the circuit stays. That goes by the committed state, not by the leader's verdict, as the switch may die after the backup.

**Cost.** A backup that is taken in the moment before such a removal commits also counts as lacking steps. No format changed.

**Tests.** `WithheldLastStep.IsNoPartOfABackup` and `WithheldLastStep.IsNoPartOfABackupFromWhileItWaitedForTraffic`.
