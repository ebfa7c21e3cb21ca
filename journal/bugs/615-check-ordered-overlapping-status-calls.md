# 615. `status` could name a deposed leader, and a check put two overlapping calls of it in order

**Found by** `test_history_maintenance.py`, once, at a load of over 100: "term (0, 4) leads after term (0, 5)". The record was not kept, so the cause is by reading only.

**Cause.** The check compared a call that began after a paused leader woke with one that began before. But two threads call `status`, and a call waits for a paused replica, so the earlier call can have the later answer.
`status` passes over a leader if another replica shows that it was deposed. So the other way to this message is a call that only the woken leader answered. I have not ruled that out, and the check still fails on it.

**Fix.** Only calls that have ended count as earlier.

**The product's part.** A model that reviewed this confirmed, by reading, that a replica calls itself leader in `status` without asking the others.
The client now names it only if the voters that are not seen in its term are too few to have elected another. A voter in an earlier term counts as not seen, as it may have lost its disk since it voted.
The leader could have confirmed itself before each answer instead. But `status` is most needed when that would hang, and the client has asked every replica anyway.
The cost is that a client which reaches only the leader shows none, and says why.

**Test.** `StatusViewTest.ALeaderIsBelievedOnlyIfThoseWhoAreSilentCouldNotHaveElectedAnother`.
