# 4003. A pause counted bytes as both delivered and dropped

**Found by** a model that tested the data path.

**How it showed.** Behind gateways, a switch was paused for 0.4 s. Nothing was lost, yet `status` and the metrics counted delivered bytes as dropped too, for good.
With or without gateways, a pause of over a lease did the same, which the manual allowed.

**Cause.** Each end wrote off what its peer had not acknowledged whenever it took the link for lost. It did so on two signs that prove no loss.

| Sign | Why it proves nothing | Fix |
|---|---|---|
| The host moved to another gateway, since its own had stopped hearing the switch | The old gateway still delivered what it held | A move loses nothing, and neither end is told of it: see [any-route.md](../any-route.md) |
| The peer was silent for a lease | It may have passed the bytes on, and not yet said so | Silence writes nothing off. Only a closed connection or a new boot does |

A woken process used to drop what had waited for it, to agree with its peers' write-off ([2810](2810-short-breaches-and-long-pauses.md)). That code is gone, and it passes the bytes on.

**Rejected.** Taking a write-off back once the peer shows that it was too large. A counter would then fall, and Prometheus reads that as a restart and counts all of it again.

**Cost.** Bytes that were sent to a hung process are in no counter until it wakes or is killed. `status` names the process meanwhile.

**What is left.** A connection that breaks between two live processes, as after 3 s of a partition, is still taken for a death. Bytes whose acknowledgement was under way then count twice.

**Tests.** `GatewayTest.WhatADeadGatewayHeldGoesByAnotherAndNeitherEndIsTold`, `HostsEnd.CountsNothingAsDroppedThatASilentSpineThenPassesOn` and `PausedSpine.PassesOnAllThatItHeldOrThatWaited`. They replace tests that asserted the old behaviour.

With real processes, the pause of 0.4 s counted no byte twice in 12 runs; it had in about half before. Three more runs did not start in time on the loaded machine.
A switch's pause of 1.5 s counted 11 GB twice before the fix, and lost 201 GB. After it, nothing was lost, in one run each.
