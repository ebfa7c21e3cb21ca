# 3026. `--from` refused a reservation at time 0

**Found by** a model that tested the operator's tools.

**How it showed.** It was refused because planning was paused, though the recorded cluster planned.

**Cause.** The set-up pauses planning until the traffic is heard. Drains and steps waited for that, and reservations did not.

**Fix.** Every request waits for it, and for planning to have resumed.

**Cost.** Such a reservation is made at 32 ms.

**Test.** `test_a_reservation_at_the_start_finds_planning_on` in `tests/e2e/test_recorded_state.py`.
