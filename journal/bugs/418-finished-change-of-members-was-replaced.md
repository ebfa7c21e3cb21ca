# 418. A change of members that had finished was `replaced`

**Found by** a model that read the code, and repeated on real processes.

**How it showed.** The client of a `replica remove` left, and the removal finished. The replica was added again. A repeat of the removal then ended `replaced`. So did that of an add, after a removal.

**Cause.** The log recorded the end of a change only while its client waited.

**Fix.** Before a change begins, the leader logs as done the opposite requests for that replica, if their effect holds.

Watching the request after its client has left would not outlast an election. The first fix looked for those requests in the history, and so missed one that was over 512 requests old. Now the committed state keeps the record of each open change until it ends or its opposite begins.

**Cost.** None.

**Tests.** `LateRepeats.AChangeOfMembersThatEndedAfterItsClientAndItsLeaderLeftIsDone`. The test after it puts 520 requests in between.
