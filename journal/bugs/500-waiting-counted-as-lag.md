# 500. A host that waited for the link model took itself to be behind, and blurred its traffic

**Found by** comparing the two engines. `flap` at 1.4 times its load, on 320 ToRs, dropped 10.5% in the full engine and 11.9% in the fast one, on the same circuits.

**How I knew which was wrong.** The full engine delivered 15.6 TB over circuits, though the scorer found only 12.7 TB offered while they were lit.

**Cause.** When much changes, the link model answers for 20 ms at once. A host measured its lag from each step to the end of that answer, and so found the older steps 17 ms late.
It then joined steps, as a host that is short of processor time should. Two sets of pairs that take turns every 12 ms became both at half the rate, which their circuits could carry.
It took hosts of 64 ToRs or more, and an overload, so small tests never met it.

**Fix.** Lag counts to the end of the answer before the last. A host that keeps up has settled all of that. Switching the rule off in virtual time gave the same figures, but would have left live runs wrong.

**What the fix broke.** Late feeders also make the model answer for a long stretch at once, so a host whose feeders were starved no longer coarsened. `Grain.AHostThatIsBehind...` caught it. The time by which a batch came late now counts as lag too.

**Test.** `test_a_slow_link_model_does_not_blur_pairs_that_take_turns` in `tests/e2e/test_true_figures.py`.
