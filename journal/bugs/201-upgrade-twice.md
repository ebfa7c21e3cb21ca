# 201. After going back and upgrading again, the switches refused the only leader

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A cluster was upgraded from 0.5.0, taken back with copies of the replicas' folders, and upgraded again. The switches refused
the leader, and `status` advised using other replicas, which did not exist.

**Cause.** Each upgrade draws a log id, and switches keep it. 0.5.0 neither reads nor removes that file, and the steps for going back named only
the replicas' folders.

**Fix.** The steps put back every process's data folder. For a switch that kept its own, `status` and the manual name this case, and say that
`force-resume` keeps the replicas' log.

**What was rejected.** Dating each upgrade would let the second take over by itself. But a switch cannot tell going back from old copies that
somebody starts beside the upgraded cluster (bug 15). Both logs hold acknowledged writes, and only an operator knows which to give up. So the
refusal stays, and the tester's script, which keeps the switches' folders, still meets it.

**A second attempt.** A switch could forget the log if it saw that 0.5.0 had run in its place. But a switch of 0.5.0 never opens its data folder, so it leaves no trace, and removes
none that is planted. `spec/upgrades.pml` has what is left. With `THE_LATER_UPGRADE_WINS` it fails in four steps: upgrade, acknowledge a write, upgrade the copies, and take a write
there. The same steps with the operator's decision to go back are this bug, and no process can see that decision. So any rule that ends the refusal also loses that write.

**Cost.** One command, if the steps were not followed.

**Tests.** `AnotherLogOfTheSameGeneration...` in `tests/sim/founding_test.cpp`.
