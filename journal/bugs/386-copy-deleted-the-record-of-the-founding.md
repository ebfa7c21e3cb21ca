# 386. A copy that deletes took away the record of the founding

**Found by** a model that read the fix of bug 303, and shown on real processes.

**How it showed.** The shares of a running cluster were copied out again from a `DIR` that was still marked, and files that the source lacked were deleted, as `rsync --delete` does.
The machines later started without their data, and founded a second log.

**Cause.** The copy removed `founding/done-ID` and brought the mark back. A replica wrote the record only once in a run.

**Fix.** A replica that knows of a log looks for the record each second, on a thread of its own, and writes it again. It names the cluster that it started in and leaves the mark alone,
so a running machine can still be given another cluster's share.

**What no process can tell.** Such a copy to all the first replicas while they are stopped, followed by a start without any data folder. Every file is then as at the first start. See bug 226.

**Cost.** One sleeping thread in each replica, and one `stat` a second.

**Test.** `test_a_share_that_lacks_the_record_of_the_founding_gets_it_again` in `tests/e2e/test_founding_once.py`.
