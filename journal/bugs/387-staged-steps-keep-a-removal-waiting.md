# 387. Staged steps just over a second apart kept an earlier removal waiting

**Found by** a model that tested the fix of [368](368-new-planner-forgot-a-waiting-pin.md), which caused it.

**How it showed.** A step's removal waited for traffic. A staged schedule followed, with steps 1.1 s apart and planning paused. The traffic ended, and the circuit was still there ten steps later.
Before that fix it went in 0.1 s. With steps 1.6 s apart it goes in 1.3 s. Nothing is dropped.

With steps under 3 s apart, a removal on a switch that had died never went either.

**Cause.** Each new planner began its waits anew: `quiet_after_ms` for an inherited change that displaces a circuit, and 3 s for a dead switch.
And while planning was paused, `Rollout::scripted` ended that planner a second before the next step, so it could last a millisecond.

**Fix.** The leader tells a new planner when each ToR was last stale, and since when each spine has been in or out of service. The waits run from then.
A planner that has a target stays until the step is due, as it does while planning goes on.

The times alone would leave gaps of just over a second, where the planner ends before it has planned. Keeping the planner alone would leave the dead switch, and a `quiet_after_ms` of over a second.

**Cost.** None. An inherited change no longer waits unless there was a fault or an election.

**Tests.** `test_the_circuit_goes_once_its_traffic_has`, `OrderBesideSparseSteps.EndsWithTheTraffic...` and `StepBesideSparseSteps.EndsOnceTheSwitchStaysDead`.
