# 219. `schedule.jsonl` lacked a circuit that replaced another as the trace began

**Found by** `tests/history` with `--with clocks recovery`: `only_committed_circuits` failed for one circuit in two of about 14 histories.

**How it showed.** A ToR installed a circuit 21 ms, or 52 ms, into a replay, and no stage had connected it. No fault was near.

**Cause.** Stages that were proposed before the trace are left out, and one step at time 0 stands for what they left. That step had the first
circuit of each port. So if such a stage moved a port whose earlier circuit was still lit at the start, the new circuit was nowhere.
A fast clock widens the window: the leader's offset is taken out when a stage is written, a second or more later, which dates it too early.
This was inferred from the two records. The checker was right, and the fault was in the result file alone.

**Fix.** The step has the last circuit that those stages put on each port.

**What failed.** Restarts and forced resumes were suspected, and have no part in it. Keeping each stage that a replica applied after the start
would not do, since a restarted replica applies old ones again.

**Cost.** A circuit that was lit at the start, and that such a stage replaced, is no longer in the step.

**What remains.** If such stages move one port twice, the circuit between is in `circuits.csv` only.
`InheritsEachCircuitThatTheEarlierEpochsLightAfterTheStart` is expected to fail.

**Test.** `InheritsWhatTheEarlierEpochsLeftOnAPortThoughItIsLitAfterTheStart` in `tests/results/circuit_log_test.cpp`.
