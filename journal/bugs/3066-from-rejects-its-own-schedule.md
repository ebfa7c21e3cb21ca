# 3066. A recording with a waiting request rejects its rehearsal's schedule

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** With a recorded drain or pin that waits, `rehearse --from` exits 2 when given the `schedule.jsonl` that it wrote. 0.7.0 replays it.

**Cause.** Since the fixes of bugs 3002 and 3003, waiting requests are committed ahead of every schedule. A run's own schedule names the circuits that they waited for. This comes from reading the code.

**Fix.** Beside waiting requests, a staged schedule loses the changes that restate a recorded circuit, and the disconnect that frees a waiting pin's port. The first move nothing, and the pin does the second by itself.
Any other use of a drained part or a pinned port is still refused.

Leaving the waiting requests out for staged schedules would have been shorter. It would have brought back bug 3003 for them, and lost the drain's outcome.

**Cost.** None.

**Test.** `test_a_rehearsals_schedule_replays_from_the_same_recording` in `tests/e2e/test_recorded_requests.py`, which was the expected failure. It now compares the circuits too, in both engines.
