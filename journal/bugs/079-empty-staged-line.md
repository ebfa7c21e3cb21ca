# 79. A staged line that changed nothing disconnected ToR 0

**Found by** a model that tested the core.

**How it showed.** With 0 to 7 lit on spine 4, a staged schedule had a line for spine 4 with `"connect": []`. The circuit went.

**Cause.** A stage names a spine only through a change, and a blackout needs to name it. So the loader made up a change that restated ToR 0's port, from the wiring that the file alone had built. On a live cluster that is
not the wiring.

**Fix.** A step lists the spines that it only names, and the leader makes up the change when it proposes the stage. It follows ToR 0's ports through the stages that it has proposed, so it needs no wait.

Dropping such lines would have lost blackouts. A special value in `Change` would have reached every switch's decoder. Waiting for earlier stages to commit, which was tried first, would have shifted a recording's times.

**Cost.** Four bytes a step in the log, and 24 in memory. Such a file has another identity than under 0.5.0, so its repeat is not recognised across the upgrade.

**Test.** `ABlackoutOfASpineThatNoChangeNamesLeavesItsCircuits` in `tests/sim/schedule_steps_test.cpp`, and `AStagedLineThatChangesNothingGivesNoChange`.
