# 3043. A drain stands in poorly for a dead ToR, and not at all for a fibre (open)

**Found by** the model that fixed bug 3004.

**How it shows.** `rehearse --from` delivers the traffic to a ToR that was dead, and may build circuits over fibres that had failed. `record` counts both among its failed parts.

**Cause.** A recording holds failures as drains. A drained ToR relays nothing, but still receives its own traffic, and no drain names a fibre.

**Fix.** None was tried. It needs failures in `state.toml`, a way to fail a fibre, and a fast engine that can lose a ToR.

**Test.** `test_a_tor_that_was_dead_receives_nothing_in_the_rehearsal` in `tests/e2e/test_recordings.py`, which is expected to fail.
