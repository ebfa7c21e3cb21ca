# 385. A share that had lost its mark never recorded the founding

**Found by** a model that read the fix of bug 303, and shown on real processes.

**How it showed.** A build from before that fix founded a cluster, with the first wait run in a share. After the upgrade, the shares were copied out again from a `DIR` that was still marked.
The machines then started without their data, and founded a second log.

**Cause.** A replica wrote `founding/done-ID` only while it spent a mark. The earlier build had deleted the mark and written no record.

**Fix.** Every replica that knows of a log keeps the record in its share, marked or not. An empty one that merely lacks the mark writes none, so a share that was copied in part can still be completed.

**Cost.** That of bug 386, which has the same fix.

**Test.** `test_a_share_that_lacks_the_record_of_the_founding_gets_it_again` in `tests/e2e/test_founding_once.py`.
