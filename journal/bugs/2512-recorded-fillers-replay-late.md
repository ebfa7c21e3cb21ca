# 2512. With `fill_from_percent = 0`, a recorded schedule gives other circuits

**Found by** a model that tested rehearsals.

**How it shows.** Circuits that were lit 42 ms before the trace come up 25 ms into its replay, which drops twelve times as much.

**Cause.** A schedule has no times before zero, so `ScheduleLog` writes such circuits at zero.

The fast engine also started its leader too late for the first fillers to be lit by time zero, and so did the full one with slow mirrors.

**Fix.** With that setting, both engines leave time to fill before the trace, the same in a run and its replay. A staged schedule's step at zero is set up beforehand, as a recording's wiring is.
How long before the trace a circuit came up is an accident of the set-up, so a rehearsal writes -1 for all of them.
With `--from`, the step that restates the recording takes no epoch. The fast engine moves duplex links in order of ToR, whichever half a stage names first.

**Options not taken.** A header that says when the first step was made would change the format, and is written before that is known. Letting the planner fill again in the replay gives the same circuits only under the same policy.

**Cost.** With that setting, a full rehearsal plays about a quarter of a second more before its trace.

**Test.** `test_a_recorded_schedule_lights_the_circuits_that_were_lit_before_the_trace`, which was the expected failure. It now compares every circuit, in both engines.
