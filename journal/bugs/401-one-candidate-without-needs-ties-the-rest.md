# 401. One candidate with no needs made `compare` tie the others

**Found by** a model that tested the operator's tools and rehearsals.

**How it showed.** Mirrors of 1 ms missed 0.84% and those of 100 ms missed 50%, and `compare` said so. Beside a third fabric, whose links were so fast that the traffic made no needs, all three tied, and `best` was the slow one.

**Cause.** `narrow` skipped a measure for the whole field if any candidate lacked it. Its test had only two candidates, where that comes to the same.

**Fix.** Such a candidate sits that measure out, and the others are judged by it.

**Cost.** None.

**Test.** `Ranking.AMeasureThatOneLacksStillDecidesAmongTheOthers`.
