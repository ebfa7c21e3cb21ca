# 311. When a switch's process restarted, a second's steps landed on it together

**Found by** a model that tested the fix of [269](269-steps-land-together-after-handover.md). The bug is older than that fix.

**How it showed.** Steps were 300 ms apart. A switch was killed, or stopped cleanly, and started at once. Three or four new steps were lit on it together a lease later.
Other spines ran ahead meanwhile, and the later steps were not late.

**Cause.** A step counted as delivered once its switch had answered. A restarted switch answers at once, but moves nothing for a lease. One whose device is lost or frozen answers too.

**Fix.** A step has arrived once its switch holds it and can move: `SwitchLinks::acts_on`. That is judged when the moves have finished or the step's 80 ms are over, as a switch may answer before it finds its device frozen.
Patience runs from when the switch could last move, and is a lease longer for a boot that has yet to serve. So one that keeps restarting is given up too.

Waiting until the moves have finished would be simpler. But a port that a dense schedule keeps moving never finishes, and nor does one behind a dead ToR for a lease.

**Cost.** A restart delays a schedule that names the switch by a lease. A lost device delays it once, by up to 1.25 s.

**Steady slowness.** A commit or a round trip of much more than `stuck_after_ms` stretches each gap: 500 ms became 570 with `hop_us = 12000`, `stuck_after_ms = 5` and `quiet_after_ms = 60`.
That stays. A leader that took a slow step for usual would make the next gap short when the slowness ended, and a step may be late but never early. The manual now says so.

**Tests.** `UnheardSteps` and `StepsOnADevice` in `tests/sim/schedule_steps_test.cpp`. The tester's script passes.
