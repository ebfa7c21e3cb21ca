# 4961. Once a round trip took over 1 s, the kernel resent packets that were only queued

**Found by** [counting the packets](3317-a-crowded-start-is-sometimes-late.md#where-the-packets-go) of a crowded start.

**Cause.** Every socket limits the kernel's wait before a resend to 1 s. A connection that takes turns raised the least wait, and left that limit. With 3,000 packets queued, a round trip is longer.
Over 500 of 4,300 packets a second were then copies, each of which draws an acknowledgement, and the queue stayed at 3,000.

**Fix.** While a connection takes turns, the limit is the 2.5 s after which it is given up. Connections to devices have no such time, and keep theirs.

**Gain.** At 5,500 packets a second, queues of 2,800 and 4,000 drained within 10 s. At 4,500, copies fell from 318 a second to 25 and 55, in single runs. By itself it made no start ready at 5,500.

**Cost.** By arithmetic, and only while a connection takes turns: it may be dialled again after a cut of 1.4 to 2.5 s that it used to outlast. Where round trips take over 1 s, a dead peer's connection closes up to 1.5 s later.

**Test.** `PatientResending.OutlastsRoundTripsOfOverASecond` reads the socket's setting. No test builds the jam every time.
