# 397. A host that had lost its folder took a cut-off collector's old drains

**Found by** a model that tested the connectors. It is a gap in the fix of [bug 59](059-restarted-host-forgot-drains.md).

**How it showed.** A host started with an empty folder, and reached only a collector that had been cut off since before a drain. It sent 30 GB over the drained spine while `status` said safe.
By a second route it needed no collector: it took a circuit from a cut-off switch whose link had just healed in one direction.

**Cause.** Any orders are later than none, so the host took them, and with that stopped asking the spines and avoiding leaderless switches.
And a switch dated a leader's word by its arrival, so a heartbeat that TCP had held since before the drain counted as new. A collector did the same.

**Fix.** A host with no orders, or unreadable ones, takes only those that a leader has given lately. Switch and collector both date a leader's word by the time of their own that it echoes.
The collector says so in a field of its own, so that hosts change collectors as before.

**Cost.** One time in each command and status of a switch, and a byte in each answer of a collector. A blank host no longer learns drains from a collector with no leader.
An emulated one still gets them from the spines, unless no spine has heard from a host that knows them.

**Tests.** `LastingDrains.TheOldOrdersOfACutOffCollectorGiveItNoSuchCircuit` and `NorDoTheyPutItOnDrainedRotors`, `KeptOrders.ABlankFolderTakesOnlyThoseThatALeaderHasJustGiven`,
`Handshake.AHeartbeatThatWasLongOnItsWayShowsNoLeader` and `Collector.OrdersThatWereLongOnTheirWayAreOld`.
