# 4681. A stalling replica takes the lead

**Not fixed.** It has no test yet.

**Found by** a model that timed the product [on 165 machines](../165-machines.md). With no fault, three runs of `drift` left over 1% of their needs unmet, and calm hosts suffered as much as the rest. In each, the leader stalled for long before it handed over.

| Build | What the replicas' logs show, by time into the trace | p50, ms | Never met |
|---|---|---|---|
| `26dffb63` | At 0.8 s, a replica that lost 40% of its time won an election from a leader that lost 26%. It handed over only at 3.9 s, "for 233 ms of the last second", to one that lost 15% | 101 | 8.4% |
| `715da3cf`, with reports 2.6 ms apart | At 1.6 s, a leader that lost 14% handed over to one that lost 17%. Another lost 2% | 36 | 1.3% |
| `d85f06d4` | The first leader, elected 20 s before the trace, lost 50%. It handed over at 1.0 s, to one that lost 4% | 35 | 1.3% |

The shares are over the whole trace, so a replica may have looked better or worse at the moment of choice. In the first run, `report` took 18 ms at the median and `commit` 25, where 4 to 8 are usual.

**Cause.** It was not traced. These are the things to check.

- The first was no hand-over: the old leader logged only "term 2 has begun". So an ordinary election can be won by the replica that stalls most.
- That replica then led for 3.1 s, though `kStallsGoOnFor` is 400 ms. `Succession::stalls_much_less` wants twice the stalls of the rival or of the last leader, and 40 ms more. That is hard to reach when every replica is noisy.
- A leader that loses a quarter of its time is not replaced. In two other runs it led throughout, with `report` twice as slow, beside a replica that lost 3% or less.
- The slow leader logged "has stalled; its moves go to other spines" 181 times in those 3.1 s. It may be blaming switches for its own stalls, though a leader that lost 4% logged it 110 times in about as long.

**To reproduce.** Play `drift` at 4,096 ToRs, and stop and wake the replicas so that they lose 40, 32, 26, 25 and 15% of their time, in spells that sometimes pass the election timeout. This has not been tried on one machine.
