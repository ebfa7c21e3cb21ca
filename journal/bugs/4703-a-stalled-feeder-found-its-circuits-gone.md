# 4703. A stalled feeder found its circuits gone

**Found by** reading, after one run on 165 machines had reported that a host's feed stopped for 605 ms.

**Cause.** A ToR waited only `quiet_after_ms` for its feed, and then let its clock run on. Steps that came later lay in time that was already settled, where circuits have no capacity. So they all took the static and rotor spines.

**Fix.** It waits for a lease, and for 2 s at most. A feeder that dies therefore leaves its last queues undrained for that long.

**Test.** `Jitter.AFeederThatStallsForMostOfALeaseStillFindsItsCircuits`.
