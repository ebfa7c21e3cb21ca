# 4622. On a crowded machine, replicas keep passing the lead on

**Found by** a model that recorded clusters under faults.

**How it showed.** Five replicas had loopback addresses of their own, and shared three busy cores. The lead was handed over for stalls 17 times in 170 s, once within 1.5 s of the last.
At least seven of those fell outside the episodes that stalled processes. Four other recordings had 1, 8, 10 and 12. No check of a promise failed for it.

**Cause.** Replicas with different addresses count as being on different machines, so the guard for a shared machine does not apply. And a new leader forgets the sum for which the last one left after one calm second.
Where every replica stalls now and then, each spell therefore moves the lead. Virtual machines on crowded hosts may do the same.

**Cost.** A change of term each time. Its effect on retarget time was not measured. A test that expects one leader throughout can fail from it on a busy machine.

**Fix.** A hand-over has [a price in lost time](../the-calmest-leads.md), which triples with each one and halves every minute. The recording was not repeated.

**Test.** `SucceedingDespiteStalls.SpellsThatAllHaveInTurnSoonStopMovingTheLead`. On 20 seeds, the old rule moved the lead four or six times in 45 s on 19, and the new one never more than twice.
