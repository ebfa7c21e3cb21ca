# 3217. A trial went on for five seconds once its queues had grown

**Found by** seed 1903 of the fault simulation, in CI. Of 12,808 fresh seeds, 20 failed, most of them in this way.

**How it showed.** A schedule or pin still had changes left a second after the last fault, and its circuits were resting.

**Cause.** A fix of [3116](3116-some-changes-still-drop.md). Once the queues had grown for a window, nothing but the trial's limit could end it.

**Fix.** Time in which the queues do not grow counts against the time in which they did, unless the traffic has paused. That let some pauses pass a trial after all, and [3270](3270-a-trial-passed-in-a-filled-pause.md) replaced it.

**Cost.** None was measured. The search for changes that drop traffic was not run again.

**Test.** Seed 1903, which is among those that CI runs, failed before. `test_no_trial_passes_because_a_pause_empties_the_queues` still passes.
