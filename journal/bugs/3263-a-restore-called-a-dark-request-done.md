# 3263. After a restore, a request whose circuit never lit was `done`

**Found by** a model that tested the operator's tools. The fix of [3203](3203-open-request-ended-replaced-after-a-restore.md) caused it, and no release had it.

**How it showed.** A pin on a failed port ended `committed`. After a backup, the loss of every log, a restore and an unpin or an election, its repeat said "Pinned, and lit."

**Cause.** The log closed a backup's open requests as done once the restore's circuits had committed, lit or not.

**Fix.** A restore ends none of them. A backup saves the requests that its leader follows, with their ports, and the log that restores it follows them in turn, by the rule for any request. An open rollback or restore is saved as a schedule of its circuits. This replaces the cases that 3203 added, and also fixes [3264](3264-any-restore-finished-open-requests.md) and [3231](3231-restored-pins-of-a-switch-that-is-down.md).

**Considered.** Closing them once the restore itself is seen lit would have left the backup's format alone. But a restore that keeps planning is `done` even if the planner has moved a dark circuit, as it may after an unpin. And one dark circuit elsewhere would have kept every lit request open.

**Cost.** A backup and a restore's entry have one more field at the end, which takes no bytes if no request is open. It holds at most 64 requests and 100,000 ports; any other is judged only at its repeat, so it ends `replaced` if it was lit and then moved. A restored schedule also ends `replaced` if planning moves a circuit before that is lit.

**Test.** `RestoredRepeats.APinThatCommittedAndNeverLitIsNotDone` and `EachRequestEndsByItsOwnCircuitsUnderAnyLeader`, both seen to fail first.
