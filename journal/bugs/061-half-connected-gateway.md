# 61. A gateway that reached one switch kept its hosts

**Found by** a model that tested the data path.

**How it showed.** A gateway was cut off from all switches but a demand-aware one. Its hosts had no static or rotor path for as long as that lasted, though the other gateway reached every spine.

**Cause.** A gateway said only that it was well, and did so while it had a connection to any switch. A connection also outlasts a silent link by 3 s.

**Fix.** See [gateway-handover.md](../gateway-handover.md). A gateway's heartbeat says which switches it has lately heard, and a host chooses a gateway for each switch.

**Cost.** A byte for each spine in the heartbeat. An idle gateway asks each switch for a sign of life ten times a second. While a switch is dead, each host keeps one more connection open.

**Tests.** `GatewayChoice.LeavesAGatewayThatHasLostTheSwitch`, `GatewayChoice.AsksEverMoreSeldomForASwitchThatNoGatewayHears`, `GatewayTest.AHostGoesAroundAGatewayThatLacksOneSwitch`.
