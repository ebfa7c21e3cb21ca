# 3306. In a new log, a drain still went ahead while the only sender was unheard

**Found by** a model that tested the fixes of [3261](3261-a-restore-forced-drains-before-any-host-was-heard.md) and [3266](3266-an-unheard-sender-passed-for-an-idle-fabric.md). It is where their cases meet, and is older than both.

**How it showed.** The only sender stalled for 5 s, and meanwhile every log was lost. Unforced drains of two rotors, restored or new, found room at once, and 235 of 420 Gb/s dropped for good.

**Cause.** A replica knew that its record of peaks began late only from a snapshot, or from an epoch older than its own start. A log that a forced resume founds has neither.

**Fix.** So does any entry of a later generation that comes before the log's first epoch.

**Cost.** After the loss of every log, changes under traffic wait up to five seconds for a full record, as after any restart of all replicas.

**Test.** `UnheardSender.HoldsADrainInANewLog`, seen to fail first.
