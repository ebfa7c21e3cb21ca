# 4703. A stalled feeder found its circuits gone

**Found by** reading, after one run on 165 machines had reported that a host's feed stopped for 605 ms.

**Cause.** A ToR waited only `quiet_after_ms` for its feed, and then let its clock run on until its queues were empty, which is one step at least. Steps that came later for that time found no capacity on their circuits.
I had expected the whole stall to be lost so, and my first test passed without the fix.

**Fix.** It waits for a lease, and for 2 s at most. A feeder that dies therefore leaves its last queues undrained for that long.

**Test.** `Jitter.AFeederThatStallsForMostOfALeaseStillFindsItsCircuits` dropped 304 MB without the fix.
