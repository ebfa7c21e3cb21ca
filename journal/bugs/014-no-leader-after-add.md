# 14. Crashes during an add left no leader for good

**Found by** the fault simulation, at seed 53150, and shown on real processes by a model that tested the core.

**How it showed.** All four replicas ran, and none was ever elected.

**Cause.** The old leader alone held the entry that made replica 3 a voter, so it needed the vote of 3. A later term had done without that
entry, and its first entry survived only on 3, as a learner. So 3 refused the old leader, the old leader refused the rest, and a learner
never stood.

**Fix.** A replica that has just refused a candidate for a log behind its own may stand, voter or not. Raft needs only the votes of the
latest membership, not that the candidate belongs to it. It commits its first entry, which brings every log level, and hands over. Letting
the learner vote whatever its log would also have ended the deadlock, but it may be a voter by a change that it has lost.

**Cost.** None.

**Tests.** `InterruptedAdd` in `tests/consensus/stale_membership_test.cpp`.
