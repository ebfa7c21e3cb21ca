# 88. After a stalled sync, steps landed together

**Found by** a model that tested the core.

**How it showed.** Four steps were 300 ms apart. With one sync of 0.9 s on every replica, the switch got them within a few milliseconds.

**Cause.** A step counted as on time if it was *proposed* on time. It takes effect when it commits.

**Fix.** No step starts while an earlier one is overdue, and an overdue commit moves the later steps by as much. Overdue means twice the quickest commit that this leader has seen, plus one move's time.

Waiting for every commit would cap a replay at one step for each sync. A fixed threshold would make a recording drift on a slow but steady disk. The quickest commit counts as `stuck_after_ms` at most, so that a stall never passes for usual.

**Cost.** On disks that need over about 50 ms for every commit, each step delays the rest.

**Test.** `StalledCommits` in `tests/sim/schedule_steps_test.cpp`.
