# 357. A plan that was too fast for the mirrors drew no warning

**Found by** a model that tested rehearsals and reports.

**How it showed.** One port changed its peer every 2 ms. The step of 398 ms went on at 2,333 ms, and `compare` said nothing.

**Cause.** The fix of [234](234-held-step-passed.md) looked only for holds, so it counted from when earlier mirrors were lit. The manual promises a warning for any late step.

**Fix.** Each port's due changes are also matched to its stages in order. The step whose first connect comes longest after its time draws the warning, if that is over the limit. Only a hold fails a comparison.

**Cost.** The schedule of [239](239-slow-schedule-called-unfinished.md), which is seconds late, now has that warning. Its test required none, and now requires exactly this one.

**Test.** `test_a_plan_that_is_too_fast_for_the_mirrors_draws_a_warning` in `tests/e2e/test_true_verdicts.py`.
