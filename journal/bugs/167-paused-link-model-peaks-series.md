# 167. A pause of spine 0 put impossible rates in the time series

**Found by** a model that tested the rehearsal commands.

**How it showed.** Nothing was delivered for 80 ms, and then twice what all circuits can carry.

**Cause.** Hosts wait for the link model, and then settle all at once. The series went by when bytes were counted.

**Fix.** That of [bug 154](154-paused-host-peak.md).

**Cost.** None beyond that.

**Test.** `test_a_pause_that_loses_little_leaves_steady_traffic_level[switch:0]`, which failed first.
