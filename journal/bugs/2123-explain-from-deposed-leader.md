# 2123. A deposed leader answered `explain`

**Found by** a model that tested the core.

**How it showed.** It denied a circuit whose pin was `done`. Replicas that had been given up answered `explain --at`.

**Cause.** Both were answered on arrival, without the barrier that other reads pass.

**Fix.** The answer is still worked out on arrival, and then waits at that barrier.

**Cost.** One round trip to the replicas and the switches, or 400 ms while the switches are silent.

**Tests.** `ALeaderThatIsCutOff...` in `tests/sim/explaining_test.cpp`, and `...AnswersNoRead` in `tests/sim/switch_quorum_test.cpp`.
