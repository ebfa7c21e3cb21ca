# 413. The shares of replicas that had been given up vouched that no voter was added

**Found by** a model that tested the second fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md), which caused it.

**How it showed.** Replicas 1 and 2 were given up, and 3 was added. Later 0 was lost, 3 was off, and 1, 2 and the switches started empty. `force-resume 0` founded an empty log, and said nothing of 3, which had the only one.

**Cause.** The fix took a majority of the first voters' shares as proof, since a majority stores every change of members. A forced resume is the one change that no majority stores.

**Fix.** All first voters must answer, each with a share that has recorded no change.

**Cost.** After the loss of every data folder, one lost share or one silent first voter is enough for the spares to need naming. `status` prints that command.

**Test.** `test_most_shares_are_not_enough_as_a_forced_resume_can_have_passed_them_by` in `tests/e2e/test_recovery_on_machines.py`. The test before it had asserted the wrong rule, and now keeps every share.
