# 2511. `--from` failed on a two-stage cabling with `fill_from_percent = 0`

**Found by** a model that tested rehearsals.

**How it showed.** The rehearsal ended with "the recorded state cannot be set up".

**Cause.** The planner had lit every port before it was paused, and those circuits held the fibres. On any cabling they also stayed on ports that the recording has dark.

**Fix.** On such a fabric, every port is disconnected before the recorded circuits are made.

**Cost.** One more stage before the trace.

**Test.** `test_fillers_from_before_the_trace_make_way_for_the_recorded_circuits`.
