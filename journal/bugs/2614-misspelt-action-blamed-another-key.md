# 2614. A misspelt action blamed another key

**Found by** a model that tested imports and reports.

**How it showed.** With `action = "drian"`, the error called `spine` unknown.

**Cause.** The entry was read as a kill, and unknown keys are reported first.

**Fix.** An entry with no valid action may have the keys of any.

**Cost.** None.

**Test.** `FaultsFileTest.BlamesAMisspeltActionAndNotTheKeysThatGoWithIt` in `tests/trace`.
