# 3061. After an election, a dead host's last traffic holds a drain for ever

**Found by** a model that tested the fixes of planning.

**How it shows.** A drain that a new leader inherits never ends on an idle fabric. 0.7.0 ends it.

**Cause,** by reading. A new planner does not know when a drain was asked for, and takes it for older than every outage. So a host that died long before keeps its peaks.

**Fix.** Each replica notes the hosts that it finds silent while no change waits, and hands that over with the peaks. It notes none until it has followed a leader for a lease.

**Wrong guess.** The time at which a replica applied the drain will not do. One that replays its log applies every drain at its start, after every outage.

**Cost.** The drain ends three seconds after the election, as only a leader can call a host dead.

**Test.** `test_a_drain_ends_after_an_election_beside_a_host_that_is_long_dead`, which failed before.
