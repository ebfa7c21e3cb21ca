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

**A third attempt.** The log of 0.5.0 admits each boot of a switch. So an admission beyond the point at which the log was first upgraded shows that 0.5.0 ran in the switch's place afterwards, and the switch could forget on that evidence.
In the model that is `A_LATER_ADMISSION_WINS`. It holds if going back is final (`NO_RETURN`), and loses an acknowledged write once the operator may return to the upgraded folders. So it was not built.

**Why no fix is possible.** Its counterexample gives two histories:

| | First | Second |
|---|---|---|
| 1 | Upgrade, and stop | Upgrade, and stop |
| 2 | Start the upgraded folders again, and write | Run 0.5.0 on the copies |
| 3 | Run 0.5.0 on the copies | Start the upgraded folders again, and write |
| 4 | Upgrade the copies: the write was given up on purpose | Upgrade the copies by mistake: the write must last |

Steps 2 and 3 change no file in common, so their order leaves no trace but dates, which the promises do not trust. At step 4 every process has the same disk in both. A rule that serves in the first loses a confirmed write in the second.
The same holds for any evidence that 0.5.0 could leave.

**Cost.** One command, if the steps were not followed.

**Tests.** `AnotherLogOfTheSameGeneration...` in `tests/sim/founding_test.cpp`. `test_a_second_upgrade_serves_...` in `tests/e2e/test_upgrade_from_0_5.py` is expected to fail.
