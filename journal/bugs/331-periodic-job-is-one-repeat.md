# 331. A rollback went back to before the first run of a periodic job

**Found by** a model that read the fixes of [257](257-rollback-after-cancel.md) and 309.

**How it showed.** The same request, with planning kept, came every four minutes. A rollback after the fifth lit the wiring from before the first. It would have done so after days too.

**Cause.** The ten minutes within which a request is a repeat were counted from the one before it, which was a repeat itself.

**Fix.** They count from the request to which a rollback would go back.

**Cost.** None. No format changed.

**Test.** `Access.AJobThatKeepsPlanningEveryFewMinutesIsNotOneLongRepeat`.
