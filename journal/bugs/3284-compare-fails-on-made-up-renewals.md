# 3284. `compare --from` failed candidates for requests that nobody made

**Found by** a model that tested the fixes of bugs 3273 and 3274, which caused it.

**How it showed.** `compare` exited 1 if a fault at 10 ms killed a recorded job's host or two replicas. A job that needed more circuits on another fabric was refused beside a schedule. By reading, three checks that mean "no faults" were also looser.

**Cause.** The jobs' renewals were played and judged as the user's faults. A job that lacked circuits was first asked for then, after the schedule.

**Fix.** That of bug 3281: no job is a fault. On another fabric, a job is given the circuits that it lacks before unreserved circuits take the ports.
If one still lacks some, the set-up ends by asking for every job, from the highest priority down, so that a job which is crowded out is listed as refused.

The first version had only that last step. It refused jobs that fit, as no circuit makes way for a job while the set-up has planning paused. The second let jobs that did not fit keep their circuits, so 300 jobs with room for 150 were all refused.

**Cost.** As in bug 3281. `compare` still does not settle a recording with jobs by packets.

**Test.** In `tests/e2e/test_recorded_state.py`: `test_an_early_fault_fails_no_recorded_job`, `test_a_job_that_needs_more_circuits_is_placed_ahead_of_a_schedule`, `test_a_recorded_job_that_another_crowds_out_fails_a_comparison`, `test_a_job_that_cannot_fit_leaves_its_ports_to_one_that_can` and `test_other_circuits_make_way_for_a_job_that_needs_more`.
