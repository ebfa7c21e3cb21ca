# 206. A host waited twice as long at each gateway that lacked the switches

**Found by** a model that tested the fix of 61.

**How it showed.** Six of eight gateways were cut off from the switches, but not from the hosts. A host had no path for up to 16 s. Cutting them off from the hosts too cost only 3 s.

**Cause.** The search slowed down at each gateway that lacked the switch, to spare handshakes while a switch is dead. But one gateway's word does not show that it is dead.

**Fix.** The search slows down only once every other gateway has said so. Until then, one that hears no switch at all is passed over at the next heartbeat.

**Cost.** When a switch dies, each host shakes hands once with every gateway, about two a second, before it slows down. If all switches die, it does so a heartbeat apart.

**Tests.** `GatewayChoice.SlowsDownOnlyOnceItHasAskedEveryGateway`, `PassesAtOnceOverGatewaysThatHearNoSwitch` and `AsksEverMoreSeldomIfNoGatewayHearsAnySwitch`.
