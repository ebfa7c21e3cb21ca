# 1. A pin during the upload of a large schedule corrupted it

**Found by** a model that tested the core.

**How it showed.** With no fault at all, a schedule of over 963 steps ended `done` without its first part, or displaced a pin that was `done` before it, or was
called `invalid`. It took a pin or a drain in the same millisecond as a part.

**Cause.** The leader checked each request against the committed state, and meant to keep one at a time in the log. But it held back only those that had
arrived *after* the one in flight. A part needs no confirmation round, so it overtook an older pin, and the pin was then proposed beside it, or the other way
round. Applying a pin dropped the parts so far. Applying a part appended it to whatever was there. So part 2 landed on an empty list and passed for part 1.

**Fix.** See [checked-entries.md](../checked-entries.md). No request is proposed while any other is in flight, and each entry names the revision that it was
checked against, and has no effect on another.

The test for pins that come and go showed one more fault: every pin dropped the parts, so a job that pinned every few milliseconds kept a large schedule out
for good. A pin or drain now drops them only if it clashes with them.

A second large schedule, sent during an election, was suspected of overtaking the first one's last part. The same gap would allow that, but 40 timings in
virtual time did not show it. A tester later did, with slow disks ([bug 147](147-second-upload-overtakes.md)).

**Cost.** Nine bytes for each request in the log, and 8 bytes of memory for each port while a large schedule arrives.

**Tests.** `tests/sim/racing_requests_test.cpp` sends the pin or drain at 40 moments, of which 6 failed. `tests/controller/checked_entries_test.cpp`.
