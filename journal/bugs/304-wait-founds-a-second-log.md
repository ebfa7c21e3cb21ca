# 304. `cluster wait` in a machine's copy of the whole folder founded a second log

**Found by** a model that tested the newest fixes.

**How it showed.** Each machine had all of `DIR`, which the manual allows, owned by root and only readable by the service. The cluster was founded with `cluster wait` in `DIR`.
The machines later started without their data disks, and root ran `cluster wait` on one of them. `status` was healthy, with no pins. A pin ended `done`, and was gone once the disks were back.
With that wait run in `DIR`, the replicas waited.

**Cause.** The service cannot take the mark from such a copy, so it stays. `attend_founding` takes any folder for the one that `cluster init` wrote if it has the mark and every key, and the caller can write it.

**Fix.** The rule of bug 303: no copy may renew the right to found. `cluster init` writes the mark's inode number and time of birth to `founding/original`, and only that very file gives leave.
A rename keeps both. This also covers a whole folder that was saved before the first start, which bug 226 had left.

**Not taken.** Telling `DIR` by its `machines` folder, or by a second hard link. `cp -a` copies both.

**Cost.** If the shares are read-only and `DIR` is moved to another file system before the first start, that start takes `replica force-resume`. The manual says so.

**Tests.** `test_a_wait_in_a_read_only_copy_...` and `test_only_the_folder_that_init_wrote_gives_leave` in `tests/e2e/test_founding_once.py`. In `spec/founding.pml`, `A_COPY_GIVES_LEAVE` fails.
