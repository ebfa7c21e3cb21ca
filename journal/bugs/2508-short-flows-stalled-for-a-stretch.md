# 2508. Short flows stood still beside idle links

**Found by** a model that tested rehearsals.

**How it showed.** A burst that packets finish in 0.3 ms had a p99 of 13 ms.

**Cause.** The burst's first stretch, of a fraction of a millisecond, took so much work that the next was the longest, 20 ms. Flows keep their rates until the next is solved, and some had none.

**Fix.** While there are flows, a stretch is at most twice as long as the last solution has lasted. The burst now ends in 0.21 ms, against the packets' 0.22.

**Cost.** Up to seven more solutions each time that stretches grow.

**Test.** `Stretches.LeaveNoFlowOfABurstWaitingBesideIdleLinks`.
