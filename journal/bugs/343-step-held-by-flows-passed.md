# 343. `compare` passed a step that flows held back until they had ended

**Found by** a model that tested rehearsals and reports.

**How it showed.** The plan of [bug 234](234-held-step-passed.md) met one flow of 250 GB. Its step went on only when the flow ended, and `compare` exited 0.

**Cause.** The traffic was taken to end when the last bytes were accepted, and a flow is accepted whole at its start.

**Fix.** It also lasts until a frame period before the last flow finishes.

**Cost.** None. If a crowded receiver ends a flow long after its source is done, such a step only draws the warning.

**Test.** `test_a_step_that_a_flow_held_back_to_its_end_fails` in `tests/e2e/test_true_verdicts.py`.
