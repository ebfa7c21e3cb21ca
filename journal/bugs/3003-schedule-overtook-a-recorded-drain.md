# 3003. A rehearsed schedule overtook a recorded drain

**Found by** a model that tested the operator's tools.

**How it showed.** A schedule that the cluster refused, as its spine was drained, passed `rehearse --from` and `compare`.

**Cause.** A waiting drain is made again only when the traffic has been heard. The schedule was committed before the trace, so the drain was the one refused.

**Fix.** Both engines commit the requests that waited, then resume planning, and only then send the schedule and the faults file's requests. The order does not depend on timing.

**Cost.** With a waiting drain, planning and a schedule begin after 32 ms and a few commits.

**Test.** `test_a_schedule_is_checked_against_the_requests_that_waited` and `test_a_waiting_drain_stands_beside_a_schedule_for_another_spine` in `tests/e2e/test_recorded_state.py`.
