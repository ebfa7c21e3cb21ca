# 3061. After an election, a dead host's last traffic holds a drain for ever

**Found by** a model that tested the fixes of planning.

**How it shows.** A drain that a new leader inherits never ends on an idle fabric. 0.7.0 ends it.

**Cause,** by reading. A new planner does not know when a drain was asked for, and takes it for older than every outage. So a host that died long before keeps its peaks.

**Open.** No fix has been tried. Each replica could note when it applied the drain, and hand that over with the peaks.

**Test.** The expected failure `test_a_drain_ends_after_an_election_beside_a_host_that_is_long_dead` in `tests/e2e/test_drain_peaks.py`.
