# 4441. A burst's last needs waited a dark time

**Found by** [the table of where the time goes](../where-the-time-goes.md): in every burst of `squeeze`, the last needs were planned 14 ms after the rest.

**Cause.** They needed a swap, and the cheapest would have taken a lit circuit dark at a side that had several links of new traffic still without light. `Room` rightly refused that.
But the front and the auction offered only that same swap again, until the burst's circuits had lit. `explain` gave this reason for every pair that was left 5 ms after a burst.

**Fix.** After a refusal, the front and the placer try the need's other side, and circuits that are still dark, which need no room. In two bursts of 9,000 needs at 4,096 ToRs, the pairs left after 5 ms fell from 26 and 29 to 6 and 6.

**What is left.** Those have no swap of one step that is not refused. A chain of two dark circuits might serve them.

**Test.** `Front.SwapsAtTheOtherSideIfOneHasNoRoom`. It fails without the fix.
