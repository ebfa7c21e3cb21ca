# 3062. A restart of every controller loses the peaks

**Found by** a model that tested the fixes of planning.

**How it shows.** A waiting drain then takes a needed circuit in a lull, or while its sender stalls, and 8% drops for good. 0.7.0 outlasts the stall, but not the lull.

**Cause,** by reading. Peaks live only in the replicas' memory, and one that has just started takes its empty record for five quiet seconds.

**Open.** No fix has been tried. Such a leader should hold inherited changes until it has watched for that long.

**Test.** The expected failure `test_a_drain_outlasts_a_restart_of_the_controllers` in `tests/e2e/test_drain_peaks.py`.
