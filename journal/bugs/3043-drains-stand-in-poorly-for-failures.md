# 3043. A drain stood in poorly for a dead ToR, and not at all for a fibre

**Found by** the model that fixed bug 3004.

**How it showed.** `rehearse --from` delivered the traffic to a ToR that was dead, and built circuits over fibres that had failed.

**Cause.** A recording held failures only as drains. A drained ToR relays nothing, but still receives its own traffic, and no drain names a fibre.

**Fix.** `state.toml` also has `dead_tors` and `[[failed_fibres]]`. Earlier recordings have neither, and load as before.

- Failed fibres are taken out of the experiment's cabling. So every engine, a live run and the check of circuits know of them, with no new kind of fault. Another fabric loses them only where its spine is cabled alike.
- While a dead ToR is drained, it has no uplinks, and its receiver drops what comes as `tor_down`. An undrain in a faults file brings it back, which rehearses its repair.

**Not chosen.** Killing the ToR's host at time zero. A rehearsal's hosts are not the cluster's, and the fast engine takes no such fault.

**Limits.** Bytes for a dead ToR load the links on their way, where a live emulator drops them at the source. `capacity` only drains such a ToR, or it would find no scale that drops nothing. So does `run --from`, whose processes read only the fabric file.

**Cost.** In the fast engine, a host with a dead ToR counts each round while traffic comes to it, so a long recording takes longer.

**Tests.** `test_a_tor_that_was_dead_receives_nothing_in_the_rehearsal` in `tests/e2e/test_recordings.py`, seen to fail first, and `test_no_circuit_takes_a_fibre_that_had_failed` in `tests/e2e/test_recorded_state.py`.
That one writes the state itself: no test records a live cluster with a failed fibre.
