# 3002. `--from` forced a pin that had been blocked

**Found by** a model that tested the operator's tools.

**How it showed.** The rehearsal lacked a loaded circuit, dropped 2.2%, and said that the fabric differed.

**Cause.** Pins were set up before circuits, whether they had been lit or not.

**Fix.** A pin that does not fit beside the recorded circuits was waiting. It is asked for again once the leader has heard the traffic. A mark in `state.toml` would have done too, but would not have mended the recordings that exist.

**Cost.** With such a pin, planning begins after 32 ms, and not 2.

**Test.** `test_a_pin_that_was_blocked_waits_for_the_traffic_to_end` in `tests/e2e/test_recorded_state.py`.
