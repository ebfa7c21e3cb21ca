# 3170. A recording with a device that had lost all its fibres could not be run

**Found by** a model that tested the fix of bug 3043, which caused it.

**How it showed.** Every fibre out of one device had failed, as when its trunk is cut. `rehearse --from` passed, but `run --from` refused the recording, and no command loaded the rehearsal's `settings.toml`: "no circuit can use this fibre, as device 0 has no fibre out".

**Cause.** `take_out_lost_fibres` left the ToRs' fibres to a device that light could no longer cross. The reader of a cabling refuses those.

**Fix.** A device with no fibre left in, or none out, keeps its fibres and is drained. That rules out the same circuits.

**Not chosen.** Letting the reader accept such a device: in a file that a user wrote, it is a mistake. Taking out the ToRs' fibres too: every ToR needs a port on every spine.

**Cost.** The loss of such a device is in the state and not in `settings.toml`, as that of a dead device is. An undrain in a faults file mends all its fibres.

**Test.** `test_a_device_that_had_lost_all_its_fibres_leaves_a_valid_cabling` in `tests/e2e/test_recorded_state.py`, seen to fail first. It writes the state itself.
