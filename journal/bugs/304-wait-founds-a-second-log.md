# 304. `cluster wait` in a machine's copy of the whole folder founds a second log (open)

**Found by** a model that tested the newest fixes.

**How it showed.** Each machine had all of `DIR`, which the manual allows, owned by root and only readable by the service. The cluster was founded with `cluster wait` in `DIR`.
The machines later started without their data disks, and root ran `cluster wait` on one of them. `status` was healthy, with no pins. A pin ended `done`, and was gone once the disks were back.
With that wait run in `DIR`, the replicas waited.

**Cause.** The service cannot take the mark from such a copy, so it stays. `attend_founding` takes any folder for the one that `cluster init` wrote if it has the mark and every key, and the caller can write it.

**Fix.** None has been tried.

**Test.** `test_a_wait_in_a_read_only_copy_of_the_whole_folder_...` in `tests/e2e/test_founding_once.py`, which is expected to fail.
