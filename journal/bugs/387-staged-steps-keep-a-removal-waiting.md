# 387. Staged steps just over a second apart keep an earlier removal waiting (open)

**Found by** a model that tested the fix of [368](368-new-planner-forgot-a-waiting-pin.md), which caused it.

**How it showed.** A step's removal waited for traffic. A staged schedule followed, with steps 1.1 s apart and planning paused. The traffic ended, and the circuit was still there ten steps later.
Before that fix it went in 0.1 s. With steps 1.6 s apart it goes in 1.3 s. Nothing is dropped.

**Cause.** `Targets::outlasts_fault` makes each new planner wait `quiet_after_ms` before it carries out an inherited change that displaces a circuit.
While planning is paused, `Rollout::scripted` ends that planner a second before the next step. So with gaps from a second to a second and `quiet_after_ms`, none lasts long enough.

**Not tried.** Keeping the time of the last doubt in `Rollout`, which outlasts its planners.

**Test.** `test_the_circuit_goes_once_its_traffic_has[1100]`, expected to fail. With gaps of 2.5 s it passes.
