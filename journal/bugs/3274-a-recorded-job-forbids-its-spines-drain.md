# 3274. A recorded job forbade the drain of its spine

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** A drain that waited live, or was forced, was `invalid` under `--from`, for a pin that nobody had made. `record` also said that a schedule was running.

**Cause.** `record` saved reserved circuits as pins. A pin forbids a drain, where a job moves for it. It also took any change that waited, such as a job's move, for a schedule's.

**Fix.** `state.toml` has each reservation, with its circuits. No request names a job's spines, but a job takes the circuits that its pairs have. So the set-up lights the reserved circuits, reserves, and only then lights those pairs' other circuits. A first version had one list of all reserved circuits, which let two jobs of one pair trade places.
The reservations were at first renewed at the start with the time that they had left, which caused bugs 3281, 3283 and 3284. Only a schedule's own steps and changes count as a running schedule.

**Cost.** 0.7.0 cannot open a recording that has a reservation. Its own recordings open as before, with their pins. As with any request, `compare` does not settle such a recording by packets.
Where ports fail at random, nothing is held back, so a job may start on another of its pair's circuits.

**Test.** `test_a_reservation_is_recorded_as_one` in `tests/e2e/test_recordings.py` replaces the test that expected pins, and `test_only_a_schedules_change_that_waits_counts_as_a_running_schedule` is beside it. The tests of a recorded job in `tests/e2e/test_recorded_state.py` rehearse it on both engines.
