# 5042. A long burst was taken from the placer

**Found by** listing every plan of a rehearsed `shift` at 16,384 ToRs, whose p99 was 55 ms.

**Cause.** The placer stopped after one flight time, with a sixth of the burst unread. The board then took in all rows and stages in one plan of 27 ms, and those needs waited for it.

**Fix.** While slices keep coming or swaps are due, the placer goes on for up to two flight times. In the second, it takes its own circuits to be lit, and so asks for room before it shifts one.

**Test.** `PlacerTest.GoesOnThroughABurstThatTakesLongerThanAFlightTimeToRead`.
