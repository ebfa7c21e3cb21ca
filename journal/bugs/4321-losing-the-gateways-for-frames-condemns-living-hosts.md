# 4321. Losing every gateway for frames has switches take living hosts for dead

**Found only by reading,** by a model that reviewed the fix of [4301](4301-a-death-beside-a-gateways-was-never-counted.md).

**How it showed.** A cluster has emulated hosts and four gateways, so gateways 2 and 3 carry the frames. Both are killed under traffic, and start again 2 s later.
The metrics and `status` then counted some bytes as both delivered and dropped. Each demand-aware switch also broke its session with every host, though the gateways for control still worked.

**Cause.** `GatewayRoute::check` stops its count only while no gateway at all is connected. A demand-aware switch is connected to both halves, so those for control keep the count running against the emulators, which cannot use them.
After a lease it reports each host as gone. That writes off the bytes whose acknowledgement was under way, and `SwitchAgent::disconnected` breaks the session.
The first version of that fix counted bytes twice when all gateways were down, and when those for control were. This is the third case of that kind.

**Fix.** A switch counts the lease only while a gateway is connected that the far end could come by.

With real processes, 64 ToRs on four hosts, the metrics counted 38 GB twice before and nothing after, in one run each. Both runs rightly report that no pair had a path meanwhile.

**Cost.** None.

**Test.** `FailingGateways.NobodyIsTakenForDeadWhileAllTheirGatewaysAre`, in virtual time. Its cases with emulators fail if a gateway for control keeps the count running.
