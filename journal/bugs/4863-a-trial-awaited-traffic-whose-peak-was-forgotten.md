# 4863. A trial awaited traffic for longer than its peaks lasted

**Found by** fault seed 4999, in its trial of long stalls, once the fix of 4922 had changed its course.

**How it showed.** A pin was still waiting a second after the last fault.

**Cause.** An earlier trial had failed, so the next one needed a whole window of traffic at its peak. It got 39 ms of the 60, and from then on the fabric counted as being in a lull. I did not trace why that lasted.
A trial gives up waiting once a pause has outlasted its peak, but took that for a fixed 5 s. Peaks last five leases if a lease is under a second, which was 560 ms here.

**Wrong guess.** The leader's messages said `rests 1 circuits` and then `rests 0 circuits` every few milliseconds, so I took it for a trial that the new judge began and ended for ever. But the circuit rested throughout.
I then read the lease of the seed's first trial, 43 ms, for that of the failing one, 112, and so expected the fix alone to pass the seed.

**Fix.** The wait for traffic ends with the span of the peaks. Growing queues still hold a trial for up to 5 s. Nothing changes with the default lease.

**Cost.** With a shorter lease, a trial can pass in a lull sooner than before. The estimate of room has forgotten the earlier peak by then too.

**The limit of one trial changed too.** With the fix, the pin waits five leases for its peak to be forgotten, and then a window and five more in its trial. Both waits are documented, and together they pass a second.
Every other trial of the simulation has leases of 33 to 50 ms, so its second is at least 20 leases. The trial of long stalls, which is new, lengthens the lease but had kept the second. It now gets 12 leases if that is longer.
In time that is looser, by 344 ms for this seed. No other trial's limit changed.

**Test.** `test_a_trial_awaits_traffic_no_longer_than_its_peaks_last` runs the seed. [3292](3292-a-seed-left-circuits-resting.md) had the same symptom, and may have had this cause.
