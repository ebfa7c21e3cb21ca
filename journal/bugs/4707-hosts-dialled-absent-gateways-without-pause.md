# 4707. Hosts dialled absent gateways without pause

**Found by** the log of [1,000 processes](../a-thousand-processes.md), which took 5.6 s just to launch.

**Cause.** A failed dial was repeated after 10 ms, by every host, for each of its seven gateways.

**Fix.** A host's pause is at least 0.25 ms for each host of the cluster, and still 250 ms at most. Up to 40 hosts, nothing changes.

**Test.** `Redials.HostsTogetherMakeNoMoreHoweverManyTheyAre`.
