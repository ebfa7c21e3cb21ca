# 293. A replica with a replaced log advised forcing a resume of that log

**Found by** the fault simulation, at seed 141,147.

**How it showed.** Every disk was lost, and a new log was forced. After a power cut one voter started on a disk of the earlier log, whose other voters had been different replicas. No leader could be elected, and
the client showed that replica's reason: the log is missing from its old peers, so run `force-resume`. The remedy was only to move its folder away.

**Cause.** A replica looked for the log that had replaced its own only among the members of its own.

**Fix.** It looks at every replica that it has heard.

**Cost.** None.

**Test.** `ADiskOfTheEarlierLogSaysSoThoughItsVotersWereOthers` in `tests/consensus/founding_test.cpp`.
