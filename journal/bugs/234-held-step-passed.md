# 234. `compare` passed a schedule whose step was held until the trace ended

**Found by** a model that tested the rehearsal commands.

**How it showed.** A step of 0.3 s took circuits whose traffic fitted nowhere else. It went on at 2.1 s, when the trace ended, with no warning. Live, it stays half done.

**Cause.** The run asked only whether the schedule was done once the fabric had drained.

**Fix.** `StepDelays` matches each staged change to its step. A step is held if it waits 140 ms longer than the mirrors of earlier steps explain, or a second with faults.
That draws a warning, and fails a comparison if the traffic ended first.

**What failed.** Asking the leader for `schedule_waits` would not do: that is empty here, and set for the sound schedule of [239](239-slow-schedule-called-unfinished.md).

**Cost.** Such comparisons now fail. A shorter hold goes unnoticed.

**Test.** `test_a_step_that_the_traffic_held_back_is_named` in `tests/e2e/test_true_verdicts.py`.
