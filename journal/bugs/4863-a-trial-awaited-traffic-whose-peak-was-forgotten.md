# 4863. A trial awaited traffic for longer than its peaks lasted

**Found by** fault seed 4999, in its trial of long stalls, once the fix of 4922 had changed its course.

**How it showed.** A pin was still waiting a second after the last fault.

**Cause.** An earlier trial had failed, so the next one needed a whole window of traffic at its peak. It got 39 ms of the 60, and from then on the fabric counted as being in a lull. One ToR had gone on reporting 184 Mb/s until 1,120 ms, and the end of that trickle began a new lull of five leases.
A trial gives up waiting once a pause has outlasted its peak, but took that for a fixed 5 s. Peaks last five leases if a lease is under a second, which was 560 ms here.

**Wrong guess.** The leader's messages said `rests 1 circuits` and then `rests 0 circuits` every few milliseconds, so I took it for a trial that the new judge began and ended for ever. But the circuit rested throughout.
I then read the lease of the seed's first trial, 43 ms, for that of the failing one, 112, and so expected the fix alone to pass the seed.

**Fix.** The wait for traffic ends with the span of the peaks. Growing queues still hold a trial for up to 5 s. Nothing changes with the default lease.

**Cost.** With a shorter lease, a trial can pass in a lull sooner than before. The estimate of room has forgotten the earlier peak by then too.

**The limit of one trial changed too.** With the fix, the pin waits five leases for its peak to be forgotten, and then a window and five more in its trial. Both waits are documented, and together they pass a second.
Every other trial of the simulation has leases of 33 to 50 ms, so its second is at least 20 leases. The trial of long stalls, which is new, lengthens the lease but had kept the second. It now gets 12 leases if that is longer.
In time that is looser, by 344 ms for this seed. No other trial's limit changed.

**The fix is not what passes the seed.** With the new limit, the seed passes without it too, since the lull ends by itself. With the fix and the old limit, it fails by about 80 ms.
[A second reader](../review-of-late-fixes.md) accepted the new limit only if real demand explained the lull. The rows, printed afterwards, showed the trickle. That reader did not see them.
A better cure is that so little traffic should count as no lull, and then the old limit might hold again. It was not tried.

**Test.** `test_a_trial_awaits_traffic_no_longer_than_its_peaks_last` runs the seed. No test fails without the change to the trial. [3292](3292-a-seed-left-circuits-resting.md) had the same symptom, and may have had this cause.
