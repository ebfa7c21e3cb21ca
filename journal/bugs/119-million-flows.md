# 119. Past a million flows, they were dropped or unfinished

**Found by** a model that tested rehearsal.

**How it showed.** Of 1.5 million flows of one pair, those past 1,048,576 were dropped. From 15 sources all were delivered, and most reported unfinished.

**Cause.** Sender and receiver bounded their memory by the number of flows. The receiver cleared its whole table when it was full.

**Fix.** The count is no longer limited: it cannot exceed the rows that replays have offered. A receiver forgets the flows of a source that has started afresh, or has
been silent for an hour. One limit stays, of 2^60 waiting bytes for a pair.

**Cost.** Memory grows with the flows that wait, by about 200 bytes each.

**Tests.** `NoNumberOfThemIsTooManyToWait` in `tests/data_plane/flows_test.cpp`.
