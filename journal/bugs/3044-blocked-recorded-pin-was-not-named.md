# 3044. A recorded pin that stayed blocked was not named

**Found by** the model that fixed bug 3002, in that fix.

**How it showed.** `compare --from` passed a candidate under which a recorded pin waited until the traffic had ended. A waiting drain fails it.

**Cause.** The set-up only commits such a pin, and nothing followed it after that. A drain is followed by asking for it again, but a pin is refused while a schedule runs.

**Fix.** The stages show when the pin went on, as they do for a schedule's steps.

**Cost.** None.

**Test.** `test_a_recorded_pin_that_outwaits_the_traffic_fails_a_comparison` in `tests/e2e/test_recorded_state.py`.
