# 306. `cluster wait` and `cluster restart` followed a given-up replica that still led

**Found by** a model that tested the newest fixes.

**How it showed.** Bug 216's story. `status` said that schedules were accepted, and a pin ended `done`. `cluster wait` and `cluster restart collector:0` timed out, waiting for the replica that had been given up.
With that replica paused, both worked. Nothing was lost.

**Cause.** `ReadinessProbe::take` believes the leader with the highest term, even if the switches fence it. It then waits for that log's members in place of the true voters.
`ask_present_setup` ranks replicas the same way. The fix of bug 216 reached neither.

**Fix.** Terms order only the leaders of one log and generation. Every client that compared them across logs was changed:

- The wait prefers a leader that the switches accept, then one that none refuses, then the later resume.
- `ask_present_setup` uses the ranking of `status`. If a leader is fenced, it asks the switches too.
- A leader that the switches refuse no longer says `leading` in its record. That covers the order of a restart, and the members, stages and tallies of a replay.
  A replay also takes no drains or settings from it.

Notices needed nothing, as only a leader that the switches accept offers to take them.

**Cost.** One more round of questions while a leader is fenced.

**Tests.** `test_a_wait_passes_over_a_leader_that_was_given_up` and the next, in `tests/e2e/test_rival_resumes.py`.
