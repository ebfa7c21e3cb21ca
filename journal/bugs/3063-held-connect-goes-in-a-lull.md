# 3063. A held connect takes its own schedule's needed circuit in a lull

**Found by** a model that tested the fixes of planning.

**How it shows.** A lull of 0.1 s lets it go, and 8% drops for good. This is what is left of 2301.

**Cause.** A schedule takes back its own circuits by present rates, so that it keeps up with the phases that it was written for.

**Open.** No fix has been tried. A step that has once been held could go by peaks from then on.

**Test.** The expected failure `test_a_held_connect_takes_no_lull_for_room` in `tests/e2e/test_drain_peaks.py`.
