# 93. A safe rotor spine turned unsafe under a new leader

**Found by** a model that tested the operator's tools.

**How it showed.** A drained rotor spine was safe and off. A ToR host died, and the replicas were restarted in turn. `status` then said that it was not safe to switch off.

**Cause.** That every host had kept clear of it was known only in the replicas' memory, and a dead host cannot say it again.

**Fix.** The leader logs it before it calls such a part safe. The entry stands in only for a stale host whose word the leader lacks. If a leader has a stale host's word against it, it logs that too.

Withdrawing the entry whenever the part was not safe was rejected: one live host's restart would then lose the dead one's word for good.

**Cost.** One more commit for a drain of a static or rotor part, or of a ToR.

**Test.** `ASafeRotorStaysSafeUnderALeaderThatNeverHeardADeadHost` in `tests/sim/outcomes_test.cpp`.
