# A review of streams, and of the tests that they replaced

A model that wrote none of [streams](any-route.md), [shared heartbeats](heartbeats.md) or the fix of [4003](bugs/4003-a-pause-counted-bytes-twice.md) read them, and ran real processes against the build from before.
Each run had 32 ToRs on four hosts, on one machine at a load of 50 to 100. Each figure is from one run.

## Promise 3: a death beside a gateway's

**It was noticed at once before.** A switch that lost a gateway took every host behind it for gone, and a host did the same with every switch. That was as quick for the living as for the dead.

**The change is needed.** When a gateway's connection closes, nothing tells its dead hosts from those that will come by another. One must either wait, or take them all for dead. Waiting lost less even where the old guess was right.
Here 24 ToRs sent each other 1 Gb/s, and the host that was killed had none of them.

| Killed | Dropped before, GB | With streams |
|---|---|---|
| A gateway | 6.2 | 0 |
| A gateway and one of its hosts | 17.0 | 12.8 |
| A gateway and a rotor switch | 32.6 | 20.7 |

A host that was killed alone cost nothing. So a shorter wait has something to gain: a far end that has not come back within a few handshakes' time could be avoided without being written off. That was not built.

**The first wording was too narrow.** It named only hosts. A switch that dies together with a gateway is noticed just as late by the hosts of that gateway.

**The rest of that sentence had become false.** Bytes sent into such a process were lost, but not counted: see [4301](bugs/4301-a-death-beside-a-gateways-was-never-counted.md).

## The tests

| Old test | What stands for it | Verdict |
|---|---|---|
| `PausedSpine.DoesNotPassOnWhatTheHostWroteOff`, `ShowsTheLossItselfIfTheHostWasStoppedToo` | `PassesOnAllThatItHeldOrThatWaited` | As strict: the same pause, and exact counts. `StaticSpine.DoesNotShowAgainWhatAHostHasWrittenOff` still checks the offset |
| `HostsEnd.DoesNotDeliverWhatASpineWroteOffDuringItsPause` | `DeliversWhatWaitedDuringItsPause` | As strict for a pause. Nothing now keeps a process from delivering what was written off when its connection broke, which the manual says |
| `HostsEnd.NorIfItTakesLongToReadWhatWaited` | Nothing | Rightly gone, with the rule about a frame's age that it tested |
| `HostsEnd.TakesItForLostOnALinkThatIsSilentForALease` | `CountsNothingAsDroppedThatASilentSpineThenPassesOn`, `WritesItOffWhenASpineThatHungIsKilled` | **Weaker.** The old test showed that lost bytes are counted whatever the transport says. The new ones need it to report every death, and nothing checked that it does |
| `GatewayTest.AHostMovesWhenItsGatewayDiesAndComesBackLater` | The same without `disconnected`, and `WhatADeadGatewayHeldGoesByAnotherAndNeitherEndIsTold` | Stricter for the living. **Weaker** for the dead, of whom the old assertion also spoke |
| `GatewayTest.FramesThatWereHeldUpInTheOldGatewayDoNotDrawTheSwitchBack` | The same, with the late frames dropped | As strict in what it asserts: the answer must still avoid the old gateway. But it waits for any bytes at the switch, and not for those frames, so it could pass before they came |
| `GatewayTest.AHostReturnsHomeWithNothingLostOrReordered` | The same, with no loss of any peer | Stricter |
| `GatewayChoice.LeavesAGatewayThatHasLostTheSwitch` | The same without `forced()` | As strict, since all moves are now of one kind |
| A lease of 60 s in the gateways' fixture | | Sound, as heartbeats follow `quiet_after_ms`. `StreamTest.GoesOnPastWhatHasBecomeTooOld` covers expiry |
| `HeartbeatFilter`, both | `LinkAtRest` | Rightly gone with the class. Nothing tests that heartbeats thin out on a connection that is backed up, and they no longer do. Each is two bytes in a list |

The two weaker ones let bug 4301 through. `DeathWithAGateway` closes that gap.

## What held

Gateways were killed, paused and restarted singly, by halves and all together, with two, four and six of them, and beside drains. Hosts and switches were paused for 2 to 7 s, cut off and restarted.
No run sent into a dark link. Where no host or switch died, the live counters added up to the byte; the fix of 4301 gives that up for a long pause beside a gateway's death. Restarts behind a paused gateway skew them, as they did before: see [4302](bugs/4302-a-restart-behind-a-paused-gateway.md).
