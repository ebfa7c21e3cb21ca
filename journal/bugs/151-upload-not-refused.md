# 151. An upload that lost the majority was refused only after the schedule's whole length

**Found by** a model that tested the core.

**How it showed.** Two of three replicas died during the upload of a schedule of 40 s. `refused` came 42 s later, with no cause.

**Cause.** An unanswered part got the deadline of a request that may have committed.

**Fix.** A part has no effect, so it is waited for only while some replica names a leader. After that the rules for a call with no leader hold.

The script that first showed it empties its replicas first, so it was rerun with the forced resume that empty replicas now need. It was refused in 0.7 s.

**Cost.** None.

**Test.** `IsRefusedWithinASecondIfItsUploadLosesTheMajority` in `tests/sim/large_schedule_test.cpp`.
