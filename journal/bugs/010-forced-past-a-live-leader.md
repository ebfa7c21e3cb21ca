# 10. A resume was forced past a leader that answered

**Found by** a model that tested the operator's tools.

**How it showed.** With one follower cut off, `force-resume` named the other two. Both answered the command, one as leader, yet it exited 0,
and a pin was lost.

**Cause.** The command took any one agreement for success, and dropped the refusals. The replica that was cut off had no reason to refuse.

**Fix.** The command asks before it acts, and refuses if a replica that it would give up answers. If any replica of the latest generation
has a leader, the request goes to that one, which refuses unless the switches have shut it out.

**Cost.** None.

**Tests.** `IsRefusedIfAReplicaThatItNamesAnswers` in `tests/sim/founding_test.cpp`, and `tests/e2e/test_resuming.py`.
