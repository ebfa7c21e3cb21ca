# 219. `schedule.jsonl` lacked a circuit that replaced another as the trace began

**Found by** `tests/history` with `--with clocks recovery`: `only_committed_circuits` failed for one circuit in two of about 14 histories.

**How it showed.** A ToR installed a circuit 21 ms, or 52 ms, into a replay, and no stage had connected it. No fault was near.

**Cause.** Stages that were proposed before the trace are left out, and one step at time 0 stands for what they left. That step had the first
circuit of each port. So if such a stage moved a port whose earlier circuit was still lit at the start, the new circuit was nowhere.
A fast clock widens the window: the leader's offset is taken out when a stage is written, a second or more later, which dates it too early.
This was inferred from the two records. The checker was right, and the fault was in the result file alone.

**Fix.** Every circuit that those stages lit is in the file. Where they shared a port, they take steps of their own, a microsecond apart.

**What failed.** Restarts and forced resumes were suspected, and have no part in it. Keeping each stage that a replica applied after the start
would not do, since a restarted replica applies old ones again.

A first fix kept only the last circuit of each port, which lost the one between if a port moved twice.

**Cost.** None.

**Test.** The two in `tests/results/circuit_log_test.cpp`.
