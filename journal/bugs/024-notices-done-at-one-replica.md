# 24. Notices were `done` when one replica had them

**Found by** a model that tested the clients and connectors. The manual already said that a restart of all replicas loses them.

**How it showed.** A scheduler posted to a follower that was cut off from the others, and got 200. That follower restarted, and the notices were gone.
An orderly `down` and `up` lost them too.

**Cause.** With no leader's answer, the sender reported that of the replica which took most. No copy was on any disk.

**Fix.** `done` now means that the entry has committed in [the log](../notices-in-the-log.md), and that the leader has passed the fence which operators' requests pass. So
replicas that a forced resume gave up cannot say it either. Without such a leader the answer is `unknown`, with the id for a safe repeat.
`ready` is behind the same fence, so a leader that has been replaced cannot answer it from old notices.

A notice that outlives every process needs a clock that does. The design says how that is kept.

**Cost.** No notice is taken without a leader, or while over half of the demand-aware switches are silent. A call waits up to 3 s for a leader.

**Tests.** In `NoticeDelivery`: `NothingIsDoneWithoutAMajority`, `NothingIsDoneByALeaderThatTheSwitchesDoNotVouchFor` and
`TheyOutliveARestartOfEveryReplicaAndStartOnTime`. Live: `test_bad_requests_are_named_and_have_no_effect`, which had required the wrong answer.
