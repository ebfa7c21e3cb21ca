# 284. Adding back a replaced founder unseated every leader

**Found by** the fault simulation, at seed 111,123.

**How it showed.** All three founders had been replaced, and ran again from old disks. They elected a leader, which the switches refused, as they should. The operator then emptied one of them and added it to the true cluster.
From then on both groups held an election every 80 ms, and no request was served. Nothing was lost.

**Cause.** That replica was a member of both groups. It met two leaders in one term, or a later term from one side, and told the other side, whose leader stepped down. The rule that sets a replaced log aside
applies only when that log's last entry is the later, which changed with each election. Vote requests raised the term in any case.

**Fix.** A replica ignores a leader whose log lacks a committed change of voters that it holds, or that a peer has just shown it. While it has a leader, it also ignores such a candidate's later term.
To ignore a message is to lose it, which the models already allow, so they did not change.

A candidate is still answered when there is no leader, because a refusal is how a replica that is no voter learns that it must stand ([bug 14](014-no-leader-after-add.md)).

**Cost.** None.

**Test.** `tests/consensus/replaced_voters_test.cpp`, with the old group from two terms behind to two ahead. All five cases failed before.
