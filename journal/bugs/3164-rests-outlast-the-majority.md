# 3164. A circuit on trial idles longer without a majority than 0.7.0 promised (partly open)

**Found by** a model that read the changed promises.

**How it showed.** Every replica dies while a circuit rests. It carried nothing for up to `quiet_after_ms`, 250 ms. In 0.7.0 no circuit idled for more than `stuck_after_ms`, 20 ms.

**Cause.** Only the lapse of a rest ended it. The leader repeats a rest once a heartbeat, and the switch lets it lapse after four.

**Fix.** A switch ends its rests when its connection to the leader breaks, and a leader ends them as it steps down. So 0.7.0's bound holds if the leader dies or loses its followers.

**Open.** If the leader freezes or is cut off, and no other is elected, the rests still take `quiet_after_ms` to lapse. That is how long any silent failure takes to be noticed.

**Not built.** Rests that lapse after `stuck_after_ms`. Each stall of the leader or the network for 20 ms would then give the circuit back, and empty the queues that the trial watches.
If the trial kept its time, a removal that fills a buffer slowly would pass, and drop traffic for good. If it began again, drains would not end on a busy machine. Both are worse than 230 ms more of idling.

**Cost.** None.

**Tests.** `Trying.RestsEndAtOnceWhenEveryReplicaDies` was the expected failure. `RestsEndWhenTheLeaderLosesItsMajority` now allows 150 ms, and was not run without the fix.
`RestsLapseAsSoonAsPreparedCircuitsDo` freezes the replicas, and is expected to fail.
