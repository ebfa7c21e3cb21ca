# 551. A staged step kept a link that it had disconnected

**Found by** the trial of equipment, once [480](480-staged-step-overfills-a-bundle.md) had given it back its staged schedules: seeds 20,983 and 22,527, of about 3,000 tried. It was never released.

**How it showed.** A bundle was overfull, so it looked like a hole in the fix of 480. Both steps made a duplex link, and then disconnected its far end.

**Cause.** The checks, and steps that are not staged, apply changes in order, and so counted no fibre for that link. The stage was built with all disconnects first, and so had it.

**Fix.** The stage is built in order too.

**Test.** The last two steps of `Equipment.IntentsAndStagedStepsGetWholeLinks`.
