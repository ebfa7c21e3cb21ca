# 615. A check put two overlapping calls of `status` in order (partly open)

**Found by** `test_history_maintenance.py`, once, at a load of over 100: "term (0, 4) leads after term (0, 5)". The record was not kept, so the cause is by reading only.

**Cause.** The check compared a call that began after a paused leader woke with one that began before. But two threads call `status`, and a call waits for a paused replica, so the earlier call can have the later answer.
`status` passes over a leader if another replica shows that it was deposed. So the other way to this message is a call that only the woken leader answered. I have not ruled that out, and the check still fails on it.

**Fix.** Only calls that have ended count as earlier.

**What is left.** A model that reviewed this confirmed, by reading, that a replica calls itself leader in `status` without asking the others. `status` should name a leader only if a majority has answered. There is no test of that yet.
