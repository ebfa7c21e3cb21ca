# 2505. A disconnect that would stay blocked passed its rehearsal

**Found by** a model that tested rehearsals.

**How it showed.** `rehearse --from` gave no warning, and `compare` passed, for a step that went on only when the traffic ended.

**Cause.** `StepDelays` took every port to be dark at the start, so it took the disconnect to move nothing.

**Fix.** It starts from the recorded circuits. Of any other port it assumes nothing until a stage names it, which also covers `replay --schedule` on a running cluster.

**Cost.** Such comparisons now fail.

**Test.** `test_a_disconnect_of_recorded_circuits_that_is_held_back_fails`.
