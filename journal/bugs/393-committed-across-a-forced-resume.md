# 393. A call that spanned a forced resume ended `committed`, though the resume had lost its request

**Found by** the history checker's `acknowledged_finish`, once, in CI. A request was answered `committed`, then `refused` six times, then `invalid`.

**How it showed.** The record was not kept, so the cause was worked out from those answers. Only a pin can be `invalid` in that workload, and only a pin that the log lacks. It then repeated on real processes at the first try:
a pin commits while one replica is down and its switch is paused; the other two replicas die; the resume is forced. The command, still waiting, said `committed`, and `status` counted no pin.

**Cause.** `OperatorCall` remembered that a leader had said `committed`, and let that outrank anything said later. The survivor's leader had halted and refused the request, which shows that it does not have it.

**Fix.** The word holds only in the generation that gave it. When the call turns to a leader of another generation, that one must say it again. Otherwise the call ends `unknown`: the switches may have held the request, so it cannot be `refused`.

**The checker was wrong too.** It placed the commit at the end of the attempt. A call whose time runs out just before it hears of the new leader still ends `committed`, truthfully, and perhaps after `force-resume` has returned.
An acknowledgement is now in doubt if its attempt overlaps the time that the resume can lose. In return the request is judged from its next acknowledgement on, where it used to be skipped altogether. The registers had the same mistake.

**Wrong guesses.** That a replica which had been given up had answered: it would have gone on saying `committed`. That the new generation had lost a commit. That cannot be ruled out without the record, but it needs a commit in the few milliseconds before the survivors are cut off, and nothing else points to it.
The first new check also asked that a late duplicate be followed up, which the recorder never does.

**Cost.** None.

**Tests.** `AcrossAForcedResume` in `tests/operator/operator_call_test.cpp`; the last two of `tests/e2e/test_history_faults.py`.
