# 3283. A recording with a job rejected its own rehearsal's schedule

**Open in part. Found by** a model that tested the fix of bug 3274, which caused it.

**How it showed.** `rehearse --from` exited 2 when given the `schedule.jsonl` that it wrote, if a job had run out during the trace, or had moved for a recorded drain that waited.

**Cause.** The whole schedule is checked at the start, against the circuits that the jobs hold then.

**Fix.** A recorded job no longer runs out (bug 3281). A staged schedule loses the disconnect of a job's circuit on a part whose drain waits, as the drain does that by itself.

**Still open.** If the job can move only onto another circuit's port, the replay runs, but its recorded drain is `invalid`, with a warning, and the job's old circuit stays lit. Both live recordings that showed the bug are of this kind.
Waiting drains are committed while the set-up has planning paused, and then no circuit makes way for a job. A run that plans asks again once it has resumed, but a schedule keeps the pause.
Resuming for a moment was rejected on paper, as the planner would move circuits that the schedule expects. Before the fix of bug 3274 such a drain was `invalid` in every rehearsal, so that fix stays.

**Cost.** None.

**Test.** In `tests/e2e/test_recorded_requests.py`: `test_a_rehearsals_schedule_replays_beside_a_job_with_little_time_left`, and the case `job` of `test_a_rehearsals_schedule_replays_from_the_same_recording`.
`test_a_replay_keeps_a_recorded_drain_whose_job_needs_another_circuits_port` is a strict expected failure.
