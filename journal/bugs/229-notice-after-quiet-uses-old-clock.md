# 229. After a quiet spell, a notice started at the wrong time if its sender's clock drifted

**Found by** a model that tested the connectors.

**How it showed.** A follower's clock ran 0.5% fast. After 30 s with no call, a notice sent to its HTTP API was lit 130 ms after its start, not 25 ms before.

**Cause.** The sender kept its last reading of the leader's clock for ever. Only the answer corrected it, when the rows were already logged.

**Fix.** A reading lasts 200 ms, and every answer renews it. A sender with an older one reads the clock before it sends.

**Cost.** One more round trip for a call that follows 200 ms of quiet.

**Test.** `TheSendersClockMayDriftWhileItIsQuiet` in `tests/sim/notice_delivery_test.cpp`.
