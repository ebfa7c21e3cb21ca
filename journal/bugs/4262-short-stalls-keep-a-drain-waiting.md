# 4262. A leader that kept stalling never finished a trial

**Found by** a model that tested the core.

**How it showed.** The leader was stopped for 25 ms in every 200, as a container's quota would. A harmless drain was not done in 20 s. Before the fix of bug 3164 it took 0.5 s.

**Cause.** That fix let a rest lapse after 20 ms, and made a broken trial begin again. No 250 ms passed without a break.

**Fix.** The leader says how long a rest lasts, and doubles that for a spine at each lapse, up to `quiet_after_ms`. So it outgrows any stall that the cluster does not take for a failure, in at most four lapses with the defaults.
The switch holds the span between its own two settings. `spec/prepare.pml` lets a rest lapse at any moment, and so needed no change.

**Not chosen.** A trial that only pauses across a break ends too, but each break empties the queues, so a removal that fills a buffer slowly would pass.

**Cost.** If a leader that has already stalled in this trial then freezes, its circuits idle for the longer span.

**Test.** `Trying.ATrialThatWasBrokenBeginsAgainWithLongerRests`. Its earlier form showed the circuits still lit after the same ten breaks.
