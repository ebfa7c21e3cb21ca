# 303. `cluster split` handed out the mark of a new cluster again

**Found by** a model that tested the newest fixes.

**How it showed.** The first `cluster wait` was run on a machine, in its share. The operator pinned a circuit and issued a credential from `DIR`, and later split it and copied the shares out again.
The machines then started without their data disks. `status` was healthy, with no pins. A pin ended `done`, and was gone once the disks were back, as in bug 226.
With that first wait run in `DIR`, as step 5 of the manual has it, the replicas waited.

**Cause.** Of the commands that reach a running cluster from `DIR`, only `cluster wait` and `status` take the mark from it. `cluster split` copies it unasked.
A replica takes its mark away once in each boot, so one that comes back stays.

**Fix.** One rule closes this, bug 304 and bug 226: no copy may renew the right to found. Spending a mark only took a file away, which a copy brings back. It now also adds one,
`founding/done-ID`, that no new share has and so none overwrites. A mark beside it counts for nothing. The file is named for the cluster, so a machine can be given another's share.
It is in a folder of its own because the systemd unit may not write the share. A replica that cannot write there needs leave, as one that cannot spend its mark does.
Changes such as `schedule pin`, and `force-resume`, now spend the mark of their folder too.

**Not taken.** `cluster split` could stop copying the mark, or ask the cluster. But a split before the first start must keep it, and a stopped cluster looks the same from `DIR`.
The shares that `init` left in `DIR` would bring it back in either case.

**What no process can tell.** All the first replicas lose their shares as well as their data, and get shares that were saved before the first start, or that come from a `DIR` in which no
`status`, wait or change ever succeeded. Every file is then as it was at the first start. See bug 226.

**Cost.** The unit may write one more path. A read-only share whose copying dropped the empty folder `founding` needs `cluster wait` in `DIR` for its first start.

**Tests.** `test_shares_that_are_split_again_...` and `test_marks_that_are_copied_out_again_...` in `tests/e2e/test_founding_once.py`. In `spec/founding.pml`, `NO_RECORD` fails.
