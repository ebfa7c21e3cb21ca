# 540. A stall of another sender made room for a waiting drain

**Found by** a model that tested the fix of [bug 530](530-unheard-sender-counts-as-silent.md).

**How it showed.** A drain waited because other ToRs filled its circuit's receiver. Their host stalled for 1.5 s, the drain took the circuit, and a quarter of the traffic then dropped for good.

**Cause.** A ToR that is gone loses its demand. The fix of 530 doubted the room only for ToRs that were stale but not gone.

**Fix.** A ToR that is gone puts the room in doubt for two leases and a second, as a circuit's own ends already did.

**Test.** `UnheardSender.HoldsADrainOrATargetThatWouldPutTrafficBesideItsOwn`.
