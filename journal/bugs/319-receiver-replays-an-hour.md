# 319. A jump of a sender's clock made a receiver work through an hour of the past

**Found by** the fault simulation under the thread sanitizer, where seed 78 passed its limit of processor time.

**How it showed.** That seed took 4 s in an optimised build, where its neighbours take 0.1 to 0.2. The receiving host did nothing else meanwhile. It was not tried on real processes.

**Cause.** A sender's clock had jumped, and the receiver dated the start of one of its flows an hour back. It had served no flow yet, so its own place in time began there, and it went on in slices of 0.5 ms.

**Fix.** A receiver that has nothing to serve goes back at most 10 s. What is dated earlier is served from there, like any flow whose note comes late.

I first suspected that the host had forgotten a pause of its own, and then slices that were too short. Printing every 100,000th slice showed the hour.

**Cost.** None.

**Test.** `faults.seeds` under `scripts/sanitize thread`, which failed on this seed. No test in the optimised build shows it.
