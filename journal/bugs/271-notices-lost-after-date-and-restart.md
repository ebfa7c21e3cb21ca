# 271. After the date was put right, a restart of all replicas lost or moved waiting notices

**Found by** a model that tested the core.

**How it showed.** The replicas' date was 600 s slow when they took ten notices for 300 s ahead. It was put right, and all replicas were then restarted. No notice was left.

**Cause.** Only the date ties the notices' clock to real time across such a restart. The log held the difference between the two as of the last call, and nothing renewed it when the date moved.

**Fix.** While notices wait, the leader compares the difference with the log's every 100 ms, and logs it anew if it is 5 ms off. That also covers a slewed date, and a new leader whose date is another.

**Cost.** One small entry for each such change. A date that is set while all replicas are down, or in their last 100 ms, cannot be told from time that has passed.

**Test.** `NoticesAndTheDate` in `tests/sim/notice_delivery_test.cpp`.
