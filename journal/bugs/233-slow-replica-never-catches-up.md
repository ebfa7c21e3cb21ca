# 233. A replica that was far behind on a slow link never caught up

**Found by** a model that tested the core.

**How it showed.** One replica was 3 MB behind, at 20 Mbit/s from each of the others, and they needed it for a majority. In 45 s there were 100 elections, 220 MB went over its link, and no request was served.

**Cause.** The leader sent its whole window of 2 MiB as one message, and a follower says nothing while a message arrives. After 240 ms the leader stepped down. The message then arrived in an old term and was thrown away,
and the next leader sent it again. Snapshot pieces of 256 KiB did the same below about 8 Mbit/s.

**Fix.** Entries are cut at 32 KiB, and a message carries about that much, so the follower acknowledges as it goes. The window is the same. Snapshot pieces start at 32 KiB, and double up to 256 while they are answered promptly:
only one is on its way at a time, so small ones alone would be slow over a long round trip. The tester's case is now served after 1.6 s, with one election and 3 MB sent, and at 3 Mbit/s after 11 s.

| Also considered | Why not |
|---|---|
| Let the timeouts grow when a follower answers an old term | The other followers hear their leader at once, which brings their timeouts down again before they lead |
| Wait longer while many bytes are on their way | A leader that is really cut off would hold its other followers for seconds |

**Cost.** A stage of 24,000 circuits is five entries and five messages, not one. A link must still carry 32 KiB in eight election timeouts, which is about 1 Mbit/s by default.

**Test.** `tests/consensus/slow_link_test.cpp`, at 2, 8 and 20 Mbit/s. Nine of its twelve cases failed before. `SendsALargeSnapshotInPieces...` counts two more pieces, as the first are smaller.
