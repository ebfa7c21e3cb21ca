# 760. A crowded cluster never became ready

**Found by** starting the layout for 1,000 machines as processes on 16 and 32.

**How it showed.** With no traffic, hosts changed gateways without end, and `cluster wait` gave up.

**Cause.** Nothing that is sent by the clock slowed down for a slow network, and each sign of slowness made more work.

**Fix.** [crowded-start.md](../crowded-start.md) has the six parts, and their figures. What is left is [bug 761](761-an-overwhelmed-emulation.md).

**Tests.** `GatewayChoice.AsksSeldomWhileGatewaysAreTooBusyToAnswer`, `HeartbeatFilter`, `QueueGauge.FramesThatCanWaitDoSoLongerOnAConnectionThatWasAlwaysSlow`,
`SpineOfManyHosts` and `Reporter.DoesNotGoRoundCollectorsThatAreAllSlow`. `bench/crowded-start` tests the whole. It needs quiet cores, so CI runs only a case that is expected to fail. Since part 1 was replaced, the moves are back at 190 hosts, which counts as bug 761.
