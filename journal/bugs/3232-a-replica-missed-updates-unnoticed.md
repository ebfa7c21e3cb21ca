# 3232. After a cut, a replica could keep old demand for a second

**Found by** a model that traced seed 700493 of [3218](3218-four-seeds-settle-late.md).

**How it showed.** The leader took a ToR's row for fresh, and held a removal for its 347 Gb/s, 0.9 s after the traffic had ended. The collector had the right row all along.

**Cause.** A collector forgets a replica that has not asked for 16 heartbeats. When it asked again, its updates were numbered from 1, and the first, with every row, was lost. The replica took the next ones for repeats, until their numbers reached its own. It then saw no gap, and so never asked for what it had missed. Only the refresh of each row, once a second, mended that.

**Fix.** A collector numbers each replica's updates throughout its boot, so a lost one always leaves a gap. The messages are as they were.

**Cost.** None.

**Test.** `Collector.GoesOnNumberingTheUpdatesOfAReplicaThatWasLongCutOff`, seen to fail first, and the seed.
