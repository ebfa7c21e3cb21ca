# 333. `compare` passed a held step if many steps came before it

**Found by** a model that tested rehearsals and reports.

**How it showed.** After 248 steps that were all lit by 37 ms, the step of [bug 234](234-held-step-passed.md) was held for 1.8 s with no warning.

**Cause.** Every earlier step excused one dark time, though steps move side by side.

**Fix.** A step is excused only until the stages that earlier steps really had are lit.

**Cost.** None.

**Test.** `test_many_earlier_steps_do_not_excuse_a_held_one` in `tests/e2e/test_true_verdicts.py`.
