# 389. A static ping's later attempts could be relayed by a drained ToR

**Found by** the history checker's `drained_carry_nothing`, on a starved machine. A model that tested drains repeated it on real processes.

**How it showed.** ToR 5 was drained and safe. With one static switch or one other host paused, `ping 8 7` came back by way of ToR 5, never on its first attempt.

**Cause.** From the second attempt on, `ProbeHandler::static_route` goes by way of `Paths::any_tor_but`, which may pick a drained ToR. Routes to and from such a ToR exist, as it may still send and receive.
By reading, only probes take such a waypoint.

**Wrong guesses.** In the record every replica had restarted 4 s before, but that did not bring it back. Nor had the hosts fallen back on drained parts: it repeats with pauses far shorter than `quiet_after_ms`.

**Fix.** A drained waypoint gives way to the next ToR that is not drained. The other callers of `any_tor_but` choose destinations, which may be drained.

**Cost.** The ToR after a drained one is the waypoint twice as often.

**Test.** `test_a_drained_tor_relays_no_second_attempt`.
