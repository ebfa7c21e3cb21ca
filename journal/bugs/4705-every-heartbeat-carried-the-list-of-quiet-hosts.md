# 4705. Every heartbeat carried the list of quiet hosts

**Found by** reading, for [the start of 1,000 processes](../a-thousand-processes.md).

**Cause.** A spine paced its announcements, but meanwhile sent the newest list with each heartbeat. While hosts were arriving there was always a newer one, so no heartbeat was a bare beat.

**Fix.** Only bad news changes the list between announcements. A host learns from a flag of its own that it is heard again.

**Cost.** Above 124 emulated hosts, the others use one that has come back later than they did: up to 430 ms after its return with 865, where it was 62.

**Test.** `SpineOfManyHosts.SendsAHostFewListsWhileTheOthersStartOneByOne`.
