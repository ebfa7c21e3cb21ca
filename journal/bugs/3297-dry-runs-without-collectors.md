# 3297. Without collectors, dry runs answered wrongly

**Found by** a model that checked a record of clients' requests.

**How it showed.** After a restart of the replicas, the dry run of a forced drain said that nothing would drop, and the drain dropped 67 Gb/s. Without the restart, a dry run said `done` of a drain that waited for a collector.

**Cause.** The dry run took a host of which the leader had no row for an idle one. And it let every fresh host follow the orders at once, though one that only reports straight to the leader gets none.

**Fix.** The leader lists the hosts that lack a collector, and in the dry run those follow no new orders. Both the dry run and `status` say that the host awaits a collector, where they blamed its traffic.
The answer lists the hosts that do not report. If the leader has never heard one of them, no figure can be right, so the losses are given as unknown.

**A wrong guess.** That a row's `src` tells whether its ToR has reported. An empty row names ToR 0, so the leader had always sent one for that ToR.

**Cost.** `Situation` has one more field on the wire. `dropped_bytes`, `dropping_gbps` and a dark circuit's `gbps` can be `null`.
A host counts as served until `stale_after_ms` and `quiet_after_ms` have passed, as it may be changing collectors.

**Tests.** `WithoutCollectors.ADrainWaitsForOneAsItsDryRunSays` and `ADryRunTakesNoUnheardTrafficForNone` failed without the fix. `AScheduleNeedsNoneAsItsDryRunSays` guards against blocking too much.
