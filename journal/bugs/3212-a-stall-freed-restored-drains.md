# 3212. A host that stalled during a restore freed the restored drains of its ports

**Found by** a model that tested the fix of [3201](3201-restored-drain-of-a-part-that-is-off.md), which caused it. After a stall of 250 ms two needed rotor ports were called safe, and 21 Gb/s more dropped for good.

**Cause.** The restore took a stale host for one that is off. A host is stale after 40 ms.

**Fix.** The host must be gone, as for a new drain: its lease has all but run out, and the switches cannot reach it either.

**Cost.** 3201 is open again for ToRs: during a halt, the restored drain of one that is off can wait until it is forced.

**Test.** `RestoredDuringAStall` is the finder's case on the simulated cluster, where the length of the stall is exact. It was seen to fail first.
