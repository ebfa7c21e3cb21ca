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

**A second attempt.** A switch could forget the log if it saw that 0.5.0 had run in its place. A switch of 0.5.0 never opens its data folder, so it leaves no trace there. With no trace at all,
any rule that ends the refusal loses a write: `THE_LATER_UPGRADE_WINS` fails in `spec/upgrades.pml`.

**That does not show that no fix is possible,** as this file once said. The log of 0.5.0 admits each boot of a switch, and the model has no such step. Copies that are started by mistake are
a prefix of the log that was upgraded. So an admission of this switch beyond the end of that prefix shows that 0.5.0 ran in its place afterwards, and the switch could then forget.
An admission at an earlier position shows nothing, so going back to an older copy would still be refused.

That design was not built. The switch would have to keep the position at which its log was upgraded, and the log that of each admission, so two stored formats would change.
It would also be the only rule by which a switch lowers its fence, and all to save one command after a step of the manual was skipped.

**Cost.** One command, if the steps were not followed.

**Tests.** `AnotherLogOfTheSameGeneration...` in `tests/sim/founding_test.cpp`. `test_a_second_upgrade_serves_...` in `tests/e2e/test_upgrade_from_0_5.py` is expected to fail.
