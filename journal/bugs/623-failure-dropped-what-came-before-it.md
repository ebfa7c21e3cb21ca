# 623. A device's failure also dropped what had been sent before it

**Found by** reading, after a rehearsed loss of power dropped far more than could have been sent before the recall.

**Cause.** A frame stands for several milliseconds of a circuit's packets. The audit dropped the whole of one that ended after its light did, and so counted bytes as `switch_down` that had arrived.

**Fix.** Only the share of the frame's time that lies after the failure is dropped. With 64 ToRs on duplex spines of four devices, a quarter of which lose power, the drops fell from 17.0 GB to 1.7 GB.

Full circuits would have sent 0.6 GB between the failure and the recalls. The rest comes from the audit's reading of the sender's clock, which is the earliest that it could be: one hop early, and up to 2% of the time since that host last spoke.

**Test.** `WithDevice.OfAFrameThatSpansAFailureOnlyTheRestIsLost`.
