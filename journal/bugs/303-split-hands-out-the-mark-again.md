# 303. `cluster split` can hand out the mark of a new cluster again (open)

**Found by** a model that tested the newest fixes.

**How it showed.** The first `cluster wait` was run on a machine, in its share. The operator pinned a circuit and issued a credential from `DIR`, and later split it and copied the shares out again.
The machines then started without their data disks. `status` was healthy, with no pins. A pin ended `done`, and was gone once the disks were back, as in bug 226.
With that first wait run in `DIR`, as step 5 of the manual has it, the replicas waited.

**Cause.** Of the commands that reach a running cluster from `DIR`, only `cluster wait` and `status` take the mark from it. `cluster split` copies it unasked.
A replica takes its mark away once in each boot, so one that comes back stays.

**Fix.** None has been tried.

**Test.** `test_shares_that_are_split_again_found_no_second_log` in `tests/e2e/test_founding_once.py`, which is expected to fail.
