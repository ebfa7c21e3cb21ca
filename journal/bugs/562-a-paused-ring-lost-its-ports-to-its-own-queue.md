# 562. A paused ring lost its ports because of its own queue

**Found by** `bench/search`, where `greedy` dropped 1 to 7 points less on seeds 457, 626 and 651.

**How it showed.** A ring that overloads its ToRs pauses. Light pairs took its circuits at once, though they fitted elsewhere, and the ring waited a dark time at each return.

**Cause.** Light pairs leave idle circuits alone unless their sender is overloaded. The row that reports the ring's end still says that the sender's queues stand.

| Option, on 20 hard seeds | Mean drops against `greedy`'s, in points |
|---|---|
| Before | +0.48 |
| Light pairs never take an idle circuit | -0.19 |
| **Overload does not count for two report periods after a heavy pair ends** | -0.22 |
| The same, and four dark times more | -0.19 |

The second would leave traffic that really drops waiting for 64 dark times. On 110 mixes with phases, the fix took `adaptive` from behind on 10 to 6.

Doubting only the queues gave back half a point on seven of those seeds, since neighbours' rates are stale for a moment too. So rates are doubted for one period, and queues for two.

**Test.** `Pause.TheQueueThatAHeavyPairLeavesDoesNotGiveItsPortsToLightOnes`.
