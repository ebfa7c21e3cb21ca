# 238. The score counted circuits that were not its own

**Found by** a model that tested the rehearsal commands.

**How it showed.** A replay that moved one circuit reported 200, nearly all in vain. `score --exclude-first` raised the moves for each need from 1.04 to 4.26.

**Cause.** Every row of `circuits.csv` counted, also those lit before the trace and those of excluded pairs.

**Fix.** Neither counts now.

**Cost.** None.

**Test.** `test_circuits_that_are_not_scored_are_not_counted` in `tests/e2e/test_true_verdicts.py`.
