# 2412. A receiver discarded the IPv6 that circuits brought

**Found by** a model that tested the connectors.

**How it showed.** 0 of 2,504 datagrams arrived, and `status` was healthy.

**Cause.** IPv6 forwarding was taken to hold for all interfaces or none. And a bridge's port was asked whether it forwards, in place of the bridge.

**Fix.** The agent reads `force_forwarding`, and asks a port's master. The first try read it from the dump of forwarding settings, which did not give it. The link's own settings do.

**Cost.** None.

**Test.** `LinuxDriverTest.RefusesIpv6ThatOnlyItsStaticInterfaceWouldForward`, `LinuxDriverTest.AsksTheBridgeOfAStaticPortWhetherTheToRForwards`.
