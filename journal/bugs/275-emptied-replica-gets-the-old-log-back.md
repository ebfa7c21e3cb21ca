# 275. A replica that was emptied as `status` advised got the given-up log back

**Found by** the fault simulation, at seed 88,379.

**How it showed.** Every disk was lost, the switches' too, and a new log was forced. After a power cut, one voter and two replicas that were no voters started on old disks, and elected a leader of the old log, which the switches refused.
The other two voters needed the third. They advised moving its data folder away, but the old log's leader filled it again within 2 ms, each time. Nothing was lost, and no leader served.

**Cause.** The advice named only the voter. An empty replica follows whichever leader reaches it.

**Fix.** The advice and the runbook say to stop every replica that holds that log first.

**Not taken.** A leader that the switches refuse could stop catching up empty replicas. But it is also refused for a moment when it is the rightful one, and must then hear every voter to repeat its resume.
The old replicas have to be emptied in either case.

**Cost.** None.

**Test.** `faults.old_log_returns` runs that seed. The trial's operator does what a refusal says, so the seed fails with the old advice.
