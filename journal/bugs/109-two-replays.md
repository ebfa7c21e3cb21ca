# 109. Two replays each had a ToR's whole uplinks

**Found by** a model that tested the data path.

**How it showed.** A ToR sent 1,000 Gb/s through 760 Gb/s of links.

**Cause.** Each feed has its own steps, and a sender gave every step the capacity of its span, even one that it had already served.

**Fix.** A ToR's steps are held until every feed that has it in hand has told of their time, and are then merged. Giving the second step no capacity would have dropped
traffic that fits, since a step holds more than a buffer. Putting it off to the next step would make bursts whenever the feeds changed order.

**Cost.** With two replays, a ToR waits for the slower, for at most `quiet_after_ms`. The first quarter of a millisecond of a feed can still come after its time was
served.

**Tests.** `TwoReplaysShareOneToRsUplinks` in `tests/data_plane/budgets_test.cpp`; `tests/data_plane/physical_limits_test.cpp`.
