# 902. With one replica, the recording of a rehearsal with notices replays to other times (open)

**Found by** a model that tested the fix of [345](345-recording-with-notices-differs.md) on six fresh seeds. It held with 3, 5 and 7 replicas, duplex switches, syncs of 20 and 2,000 µs and hops of 700 µs.
With one replica, 103 to 278 circuits differed on each seed, by 6 µs or by one sync in those that were read.

**Cause.** Not traced. A run without notices did not differ. One with `message_us = 0` still did.

**Test.** The last case of `test_dense_notices_do_not_shift_a_recorded_schedule`, which is expected to fail.
