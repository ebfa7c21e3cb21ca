# 306. `cluster wait` and `cluster restart` follow a given-up replica that still leads (open)

**Found by** a model that tested the newest fixes.

**How it showed.** Bug 216's story. `status` said that schedules were accepted, and a pin ended `done`. `cluster wait` and `cluster restart collector:0` timed out, waiting for the replica that had been given up.
With that replica paused, both worked. Nothing was lost.

**Cause.** `ReadinessProbe::take` believes the leader with the highest term, even if the switches fence it. It then waits for that log's members in place of the true voters.
`ask_present_setup` ranks replicas the same way. The fix of bug 216 reached neither.

**Fix.** None has been tried.

**Test.** `test_a_wait_passes_over_a_leader_that_was_given_up` in `tests/e2e/test_rival_resumes.py`, which is expected to fail.
