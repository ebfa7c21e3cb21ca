# 5001. Small hosts of a large fabric never cut their frames coarsely

**Found by** `squeeze` at 4,096 ToRs on 165 machines, with no fault. Emulated frames queued until links were taken for broken, 239 TB were dropped, and the run reported promise 3 as broken.

**Cause.** A host that falls behind [sends fewer and longer frames](../grain.md), but only if it has 64 ToRs or more. These had 54 or 55, on one core that was idle for 6% of its time.
So nothing relieved them, or the six gateways that carried their frames.

**Fix.** Every host of a fabric of 1,024 ToRs or more does so.

**What is left.** Emulating `squeeze` still fills such machines, and the link model's thread. See [500-machines.md](../500-machines.md).

**Test.** `Grain.ASmallHostOfALargeFabricDoesTheSame`. Without the fix, its late host sends as many frames a second as when it is prompt.
