# 3231. A restored pin could stay blocked if its switch was down when the halt was cleared

**Found by** the model that fixed [3219](3219-two-records-failed.md), which left it over.

**How it showed.** The backup was taken while some request was still open, and a switch was down at `replica clear-halt`. When it returned, planning could take the ports of its pins first. They stayed listed, and `status` showed them as blocked until they were forced or the traffic fell.

**Cause.** The log closed a backup's open requests as done once the restore had committed all of its circuits ([3203](3203-open-request-ended-replaced-after-a-restore.md)). So those of a switch that was down had to wait, or a repeat could have said `done` for a circuit that was never lit.

**Fix.** Since [3263](3263-a-restore-called-a-dark-request-done.md), each such request is judged by its own circuits. So the end of a halt commits all of the restore.

**Cost.** That of 3263.

**Test.** `RestoredUnderTraffic.APinComesBackWithASwitchThatWasDownThoughARequestWasOpen`, which was an expected failure before the fix.
