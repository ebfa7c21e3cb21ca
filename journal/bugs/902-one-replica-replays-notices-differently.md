# 902. With one replica, the recording of a rehearsal with notices replays to other times

**Found by** a model that tested the fix of [345](345-recording-with-notices-differs.md) on six fresh seeds. It held with 3, 5 and 7 replicas, duplex switches, syncs of 20 and 2,000 µs and hops of 700 µs.
With one replica, 103 to 278 circuits differed on each seed, by 6 µs or by one sync in those that were read.

**Cause.** A lone voter syncs twice: the entry, and then a seal that says how much of the log is durable. Both use one queue. A write of notices that came between a stage's two syncs
went ahead of the seal, and held the stage's commit for one sync. A recording does not show that write. With more voters, a later entry never delays an earlier one.

**Fix.** Notices that have no stage to share a write with wait until the stages before them are sealed.

**Cost.** With one replica, a notice can be confirmed up to two syncs later.

**Test.** `test_dense_notices_do_not_shift_a_recorded_schedule` now has ten seeds with one replica. The first was the expected failure.
