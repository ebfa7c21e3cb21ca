# 3278. One request before a restore turned `done` into `replaced`, and a backup could overwrite a confirmed step

**Found by** a model that tested the operator's tools. The fix of [3208](3208-a-restore-took-done-from-any-backup.md) caused the first form.

**How it showed.** The replicas were put back from copies that were taken during a schedule, which a later backup had as `done`.

1. After `clear-halt` or any other request, and then a restore, its repeat was `replaced`, and `backup` refused its own file for good.
2. If the schedule was the backup's last request, and was cancelled on the copies, `backup` overwrote the only file that had its last step.

**Cause.** The restore looked for the schedule's record in both histories only after it had dropped the records that they share. And the check for lost steps passed over any log with the backup's origin, which copies keep.

**Fix.** The restore compares the records first. If the backup's history has dropped that record, the run in which the request was made decides. A request that the backup has as `done` is then `done`, whether it still runs in this log or was cut short; otherwise a restore would not end the refusal. The check for lost steps passes over the same origin only for a backup of an earlier release, and over a second run of a schedule under the same id.

**Cost.** On such copies, `backup` refuses the file until the schedule has ended again or the file is restored.

**Test.** `UsedBeforeTheRestore` in `tests/sim/copies_test.cpp`. All six cases were seen to fail first.
