# 3063. A held connect takes its own schedule's needed circuit in a lull

**Found by** a model that tested the fixes of planning.

**How it shows.** A lull of 0.1 s lets it go, and 8% drops for good. This is what is left of 2301.

**Cause.** A schedule takes back its own circuits by present rates, so that it keeps up with the phases that it was written for.

**Fix.** A step goes by peaks once it has been held, and if a new leader inherits it. The search of changes found the same loss when a step merely fell due in a lull. So a step also goes by peaks if the pair has lately come back from a pause, on the circuits that it has now.

**Cost.** Such a step can be five seconds late, if the peak does not fit.

**What cannot be fixed.** A pair's first pause looks just like the end of its phase, so a step that is due in it goes ahead.

**Tests.** `test_a_held_connect_takes_no_lull_for_room`, which failed before, and `Peaks.AScheduleTakesNoLullForTheEndOfTrafficThatHasComeBackBefore`, which was not run without the fix.
