# 134. A drain was called safe while an outside ToR could still send

**Found by** a model that tested the clients and connectors.

**How it showed.** With `heliostat tor` restarted and the switch agent stopped, a drain was safe up to a lease before the outside agent's old circuit ended.

**Cause.** With the switch down, the leader takes each host's word. A new process knew nothing of the leases that the last one had passed on.

**Fix.** For one lease after its start, the outside driver vouches for no drain. Counting its ports as draining would do that too, but would hold back its sessions. If the lease
is shortened in the same restart, on the switches as well, the longer one is not known.

**Cost.** A drain waits up to a lease after such a restart.

**Tests.** `OutsideDriverTest.VouchesForNoDrainUntilAnEarlierProcessesLeasesHaveEnded`.
