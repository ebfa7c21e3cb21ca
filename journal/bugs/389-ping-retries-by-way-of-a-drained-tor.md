# 389. A static ping's later attempts can be relayed by a drained ToR (open)

**Found by** the history checker's `drained_carry_nothing`, on a starved machine. A model that tested drains repeated it on real processes.

**How it showed.** ToR 5 was drained and safe. With one static switch or one other host paused, `ping 8 7` came back by way of ToR 5, never on its first attempt.

**Cause.** From the second attempt on, `ProbeHandler::static_route` goes by way of `Paths::any_tor_but`, which may pick a drained ToR. Routes to and from such a ToR exist, as it may still send and receive.
By reading, only probes take such a waypoint.

**Wrong guesses.** In the record every replica had restarted 4 s before, but that did not bring it back. Nor had the hosts fallen back on drained parts: it repeats with pauses far shorter than `quiet_after_ms`.

**Not tried.** Drawing again if the waypoint is drained. Until then `test_history_maintenance.py` can fail on a busy machine, where first attempts are slow.

**Test.** `test_a_drained_tor_relays_no_second_attempt`, expected to fail.
