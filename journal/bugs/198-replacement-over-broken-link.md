# 198. A new leader took a circuit over a broken link for a replacement

**Found by** a model that tested the fixes for drains.

**How it showed.** A link between a switch and the receiver's host was broken, and a drain rightly waited. The leader restarted, the drain became safe, and 38% of the traffic was dropped.

**Cause.** A leader waits `quiet_after_ms` before it takes an unreached host's ports for failed. Meanwhile it built a circuit there. The switch reported that as lit, though it confirmed it to nobody, and the working circuit went.

**Fix.** The planner hears at once whom each switch cannot serve, and a drain waits while one of its pair's other circuits has such an end.

Having the switch report only confirmed circuits as lit would not do: a new planner takes every committed circuit as lit.

**Cost.** None.

**Test.** `WaitingDrains.ANewLeaderTakesNoCircuitOverABrokenLinkForAReplacement`.
