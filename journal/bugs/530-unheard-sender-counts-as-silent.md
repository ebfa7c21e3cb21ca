# 530. A drain took a needed circuit while another sender to its receiver was unheard

**Found by** a model that tested the fix of bug 427.

**How it showed.** One host was cut from the collectors and replicas, and then began to send to ToR 9. A drain took ToR 0's circuit to ToR 9, was called safe, and a quarter of the traffic dropped for good. A schedule did the same.

**Cause.** Drains and schedules waited only for the circuit's own sender. `Room` took every other row as it last was, or as empty.

**Fix.** While any ToR is stale but not gone, and for `quiet_after_ms` more, no traffic is moved to the other spines for good. The change says that a ToR does not report, and can be forced.
Idle circuits, those whose pair has another, and the policy's own moves are judged as before.

**Not chosen.** Waiting only for ToRs that last sent to the same receiver. The tester's traffic began after the cut, and an unheard ToR can also fill a relay or a static link on the way.

**Test.** `UnheardSender.HoldsADrainOrATargetThatWouldPutTrafficBesideItsOwn`.
