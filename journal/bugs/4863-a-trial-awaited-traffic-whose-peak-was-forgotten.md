# 4863. A trial took the end of a trickle for a lull

**Found by** fault seed 4999, in its trial of long stalls, once the fix of 4922 had changed its course.

**How it showed.** A pin was still waiting a second after the last fault.

**Cause.** An earlier trial had failed, so the next one needed a whole window of traffic at its peak. It got 39 ms of the 60, and from then on the fabric counted as being in a lull. One ToR's row had gone on showing 184 Mb/s until 1,120 ms.
Lulls were judged only in proportion, so once the real peaks were forgotten, that trickle was the busy level, and its end began a new lull of five leases. With no traffic at all the trial would have passed.

The same fault had a worse side, which no seed showed. Time without traffic is left out of the busy level, so that rare bursts do not pass for exceptions. A trickle between them counted as traffic, so it became the busy level, and a trial could pass between two bursts.

**Fix.** `TrafficHistory` counts a total under a 64th of a link as none. It already disregarded a dip of a 64th of the total.

A trial also gave up waiting for traffic only after a fixed 5 s, though peaks last five leases if a lease is under a second. The wait now ends with the span of the peaks. Nothing changes there with the default lease.

**The first attempt loosened the test.** It had only that second change, with which the seed still failed by 80 ms. So the trial of long stalls was given 12 leases to converge in place of a second, on the ground that two documented waits add up.
[A second reader](../review-of-late-fixes.md) doubted it. A third model, which had written none of this, printed the rows and the trial's state, and judged both changes:

| Change | Verdict |
|---|---|
| The longer limit | **Wrong. It hid a fault of the product.** The two waits were for the same traffic, and only the trickle made them add up. The limit is a second again, and the seed passes |
| The wait that ends with the peaks | Right, and kept. The trial of a rerouting drain always had that bound. It lacked a test, and has one now |

**Wrong guesses.** The leader's messages said `rests 1 circuits` and then `rests 0 circuits` every few milliseconds, which looked like a trial that the new judge began and ended for ever. But the circuit rested throughout.
The lease of the seed's first trial, 43 ms, was then read for that of the failing one, 112.

**Not built.** Awaiting no traffic where `Trials::fits_on_one_link` holds, which it did in this seed. That needs no new figure, but it holds only with static spines and emulated ToRs, and leaves the rare bursts.

**Cost.** With a short lease, a trial can pass in a lull sooner than before. The estimate of room has forgotten the earlier peak by then too.

**Tests.** Each of these fails without its part of the fix: `TrafficHistoryTest.TheEndOfATrickleIsNone`, `ATrickleDoesNotHideThePauseBetweenRareBursts` and `Peaks.ATrialAwaitsTrafficForAsLongAsTheyLastAndNoLonger`. `test_the_end_of_a_trickle_holds_no_trial_up` runs the seed.
[3292](3292-a-seed-left-circuits-resting.md) had the same symptom, and may have had this cause.
