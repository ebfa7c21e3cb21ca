# 2512. With `fill_from_percent = 0`, a recorded schedule gives other circuits (open)

**Found by** a model that tested rehearsals.

**How it shows.** Circuits that were lit 42 ms before the trace come up 25 ms into its replay, which drops twelve times as much.

**Cause.** A schedule has no times before zero, so `ScheduleLog` writes such circuits at zero.

**Options, none of them tried.** The header could say how long before the trace the first step was made. But the planner may fill before the cluster is ready for a schedule, so the first run
would also have to wait for that, and both runs for the mirrors. Starting every rehearsal dark would hide what the setting is for.

**Test.** `test_a_recorded_schedule_lights_the_circuits_that_were_lit_before_the_trace` is expected to fail.
