# 4681. A stalling replica takes the lead

**Found by** a model that timed the product [on 165 machines](../165-machines.md). With no fault, three runs of `drift` left over 1% of their needs unmet, and calm hosts suffered as much as the rest. In each, the leader stalled for long before it handed over.

| Build | What the replicas' logs show, by time into the trace | p50, ms | Never met |
|---|---|---|---|
| `26dffb63` | At 0.8 s, a replica that lost 40% of its time won an election from a leader that lost 26%. It handed over only at 3.9 s, to one that lost 15% | 101 | 8.4% |
| `715da3cf`, with reports 2.6 ms apart | At 1.6 s, a leader that lost 14% handed over to one that lost 17%. Another lost 2% | 36 | 1.3% |
| `d85f06d4` | The first leader, elected 20 s before the trace, lost 50%. It handed over at 1.0 s, to one that lost 4% | 35 | 1.3% |

**Causes.** The first three showed in simulated time, and the others come from reading.

- Candidates stood in order of their ids.
- A leader handed over to the first voter whose answer was good enough.
- It had to stall twice as much as that voter's worst second, which is rare where all are noisy.
- The winner of an election was excused twice the stalls of the last leader, though it had stalled as a follower too.
- A voter's worst reach of the last second was set against the leader's best. So any switch that stalled for 100 ms barred a hand-over for a second.

**Fix.** [The lead follows lost time](../the-calmest-leads.md). It has not run on real machines. A leader that turns slow only once the load begins, as in the third run, still costs half a second or more.

**Tests.** `SucceedingDespiteStalls`: `TheCalmestStandsFirstInAnElection`, `ALeaderThatLosesAQuarterMakesWayForTheCalmest` and `WhereAllStallTheLeadGoesToTheCalmestAndStays`.
