# 101. Bytes that died with a switch were in no counter

**Found by** a model that tested the data path.

**How it showed.** A switch hung and was killed. 7% of the traffic never arrived, and `status` was healthy with no drops.

**Cause.** Losses on a link were counted by its receiver, from the next message. A dead receiver counts nothing. Only the recorder, which adds up all processes, saw the
gap.

**Fix.** Each message says how much of the peer's traffic its sender has passed on. When a link closes, each end writes off the rest, and says so if the link returns, so
that it is not counted twice. `status` now gives 7.00% for 7.0%.

Putting that in the ledger was rejected: it is an upper bound, and the recorder would have found a dead switch to have received more than was sent. Having `status` add
up both ends would have left the metrics wrong.

**Cost.** Sixteen bytes a message, and a short answer to a host that a spine has nothing else for. Frames that a switch paused for over a lease then delivers stay
counted as lost in the metrics.

**Tests.** `HostsEnd` and the last two of `StaticSpine` in `tests/switch/frame_links_test.cpp`.
