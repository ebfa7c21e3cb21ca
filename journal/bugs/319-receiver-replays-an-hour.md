# 319. A jump of a sender's clock made a receiver work through an hour of the past

**Found by** the fault simulation under the thread sanitizer, where seed 78 passed its limit of processor time.

**How it showed.** That seed took 4 s in an optimised build, where its neighbours take 0.1 to 0.2. The receiving host did nothing else meanwhile. It was not tried on real processes.

**Cause.** A flow's note had times from before its source's clock jumped, and the offset to the spine's clock from after. So the receiver dated the flow an hour back, and went on from there in slices of 0.5 ms.
A jump of the spine's clock did the same to a note that was on its way.

**Fix.** `ClockOffset` remembers its last change. A source states the offset that held at the note's own time, and a receiver takes the earlier offset for a note from before the spine's jump.
Seed 78 then takes 0.25 s, even without the first fix, which only limited a receiver to 10 s of the past. That limit stays, for a source that has really slept.

I first suspected that the host had forgotten a pause of its own, and then slices that were too short. Printing every 100,000th slice showed the hour.
Forcing each note to follow the one before changed no test's outcome, and was dropped. A feed that is playing keeps the old clock, so by reading its later flows are dated at the jump.

**Cost.** None.

**Test.** `ClockJump` in `tests/data_plane/clock_jump_test.cpp`. Each half of the fix has cases that fail without it.
