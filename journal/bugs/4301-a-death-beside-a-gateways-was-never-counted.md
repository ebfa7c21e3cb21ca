# 4301. Bytes sent to a process that died with its gateway were in no counter

**Found by** a model that tested the streams. It was never released.

**How it showed.** A host and its gateway were killed together under traffic, as when their machine fails. The metrics and `status` showed 321 GB dropped, and 60 GB were neither delivered nor dropped, for good.
With a demand-aware switch in the host's place, 36 GB were missing. Recorded runs were right.

**Cause.** Two changes met. Since [4003](4003-a-pause-counted-bytes-twice.md), only a closed connection or a new boot writes bytes off. And since [streams](../any-route.md), the loss of a gateway closes nothing beyond it.
The only witness of the death was the gateway, so no connection ever closed.

**Fix.** When the gateway of a route is lost, its far end is in doubt. If that is not heard again within a lease, by the gateway then in use, the node is told that it has gone, and the stream gives up what it kept.
A host also doubts a switch that another gateway reports as gone, since such a report can cross a move. The lease is counted in heartbeats that the process has run, so its own pause blames nobody.

The host's case now counts 1.2 to 2.0 GB too much, as a host's death alone does. The switch's was exact in one run, and 0.4 GB short in another: see [4302](4302-a-restart-behind-a-paused-gateway.md).

**A first version** counted 9 GB twice when both gateways were down for 2 s, and 3 GB when both gateways for control were. So the lease runs only while some gateway is connected, and a host with two ends is judged by its emulator's. Both cases are now exact.

**Rejected.** Telling the node at once, as 0.8.0 did, takes every living host of that gateway for dead. Writing off after any silence is bug 4003.

**Cost.** A process that is paused for a lease just as its gateway dies is taken for dead. What then waited in its socket counts twice in the metrics: 32 GB for a switch that was paused for 2.3 s, where none did without this fix.
A machine that fails with both on it is the likelier fault. To tell the two apart, a gateway would have to say which of the processes that it does not hear are still connected.

**Tests.** `DeathWithAGateway` in `tests/live/gateway_test.cpp`. Each case also has a survivor, of which nobody may be told.

## That cost is gone

With [two gateways](../two-gateways.md), the one that takes over was already connected to both ends. It is asked whether the far end still is, so a paused process is not taken for dead. If it has seen the death, that is noticed at once.
With real processes, a switch that was paused for 2.3 s as a gateway died had 30 GB counted twice before, and nothing after, in one run each.
The tests are `FailingGateways.AProcessThatIsPausedAsItsGatewayDiesIsNotTakenForDead` and `ADeathTogetherWithAGatewaysIsNoticedAtOnce`.
