# 226. Machines that started without their data founded a second log

**Found by** a model that tested the operator's tools.

**How it showed.** Five machines were set up as the manual says, and later started with their data disks not mounted. `status` said healthy, with no pins,
and a revoked credential worked. A pin ended `done`, and was gone once the disks were back.

**Cause.** `cluster wait` deleted `new-cluster` only in its own folder. The machines' copies stayed for ever, so only the switches stood in the way, and their
folders go with the replicas'.

**Fix.**

- A replica takes its own mark away once it knows of a log. The systemd unit may write that one file, so there the mark is filled instead.
- A founding needs the mark on every voter, not only the candidate. So a voter that died during the founding, or a machine that is rebuilt from a saved share, brings no second one.
- A mark that cannot be taken away is not enough. Such a replica also needs leave from `cluster wait`, in the folder with all keys, whose own mark then goes.
- `status` unmarks its folder too when it sees a leader, so that `cluster split` does not hand the mark out again.

**Not taken.** Founding only by a command, which strands those who start the machines and poll `status`. Moving the mark to the data folder, which a read-only share forbids too.

**What no replica can tell.** A second log is still founded if every data folder is empty and every founder's share is put back from a copy made before the first start.
Bugs 303 and 304 closed the cases in which a machine keeps its share, or cannot write it. Every file that any process reads, and every message that it gets, is then what it was
at the first start, when it had to found a log. A rule that refused the one would refuse the other, and founding by a command only moves the mark to that command's folder.
The manual says to delete `new-cluster` from saved copies.

**Cost.** With shares that the service cannot write at all, the first start needs step 5 of the manual, `cluster wait --cluster DIR`. `status` says so.

**Test.** `tests/e2e/test_founding_once.py`. In `spec/founding.pml`, `MARKS_STAY` and `ONE_MARK` fail.
