# 194. Hosts stayed with a collector whose updates reached the leader late

**Found by** a model that tested the fix of 65.

**How it showed.** A proxy held one collector's updates for 400 ms. Its hosts were stale for as long as that lasted, and got no circuits, though the other collector was well. `status` blamed the hosts.

**Cause.** Rows were aged from when they were sent, but a collector's silence from when its last update arrived. So it was never told that it was of no use. `Succession` counted arrivals too.

**Fix.** A collector's silence also counts from when its last update was sent. A late one is thus treated as one that is cut off: it sends its hosts away, `status` names it, and a replica does not count it as reached.

**Cost.** None in messages. `status` calls a late collector missing. A delay just under `stale_after_ms` can still make hosts stale for part of each report period without moving them.

**Tests.** `LateReports.HostsLeaveACollectorThatReachesTheReplicasLate`, `ALeaderThatAloneHearsTheCollectorsLateHandsOver` and `TheLeadStaysIfEveryReplicaHearsThemLate`.
