# 146. One dead device blocked drains

**Found by** a model that tested the clients and connectors.

**How it showed.** With a device dead and its agent running, the drain of that spine, or of any ToR, never ended.

**Cause.** Such a switch was neither serving nor silent, and the leader knew only those two.

**Fix.** See [evidence-of-circuits.md](../evidence-of-circuits.md). It counts as down once its ToRs have released every circuit, and the hosts then vouch for the drain.

**Cost.** None.

**Tests.** `WithDevice.ADeviceCountsAsLostOnceNoTorCanSendOnIt`, `Evidence.ASwitchThatHasLostItsDeviceIsDownOnceItKnowsTheWiring` and `test_a_dead_device_holds_up_no_drain`.
