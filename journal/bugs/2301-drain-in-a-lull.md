# 2301. A drain took a needed circuit in a lull

**Found by** a model that tested the core. A pair paused for 50 ms in each second. A drain took a circuit then, and 10% dropped for good.

**Cause.** Drains, steps, pins and restarts were judged by the newest rows, at most twice in 10 ms.

**Fix.** They are judged by each pair's peak of the last five seconds: [demand by its peak](../demand-by-its-peak.md).

**Cost.** A change that traffic has held goes four to five seconds after that traffic ends. A tester's script for bug 120 allowed only three, so its set-up now fails. A copy whose trace is five seconds longer passes the same check.

**Tests.** `AtItsPeak.ALullIsNoRoomUntilItHasLasted`, `NorIsALullOfAnotherSender`, and `WaitingDrains.ANewLeaderTakesNoLullForRoom`.
