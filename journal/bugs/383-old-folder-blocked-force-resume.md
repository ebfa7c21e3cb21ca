# 383. An old folder blocked the `force-resume` that `status` advised

**Found by** a model that tested the second fix of bug 260, which caused it.

**How it showed.** Five replicas were cloned to three on the same machines, and the old data was kept. After a power cut with one machine dead, `status` advised `force-resume 2`,
which was refused because spares 3 and 4 had logs. The folder of a replica that was replaced under 0.5.0 did the same.

**Cause.** The look at a spare's folder tested only that a file existed. A clone and an upgraded log count changes of voters from 0, so nothing explained the file.

**Fix.** The look reads the log. It counts only if it is not another cluster's, and ends later than the best log that answers. One that cannot be read counts too.
So the advice of `status` is refused only over a log that the resume could lose.

**Not taken.** Dropping the look. It is all that finds an added voter when every other folder, the switches' too, was put back from older copies.

**Cost.** `RecordRequest` and `Record` change on the wire. No stored format does.

**Test.** `test_an_old_log_in_the_folder_of_a_spare_does_not_stand_in_the_way` in `tests/e2e/test_recovery_on_machines.py`.
