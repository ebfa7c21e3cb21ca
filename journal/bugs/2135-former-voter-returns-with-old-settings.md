# 2135. A former voter returned with old settings

**Found by** a model that tested the core.

**How it showed.** A voter was replaced, ran on, missed `cluster restart`, and was swapped back in. As leader it made a one-way pin on a duplex fabric.

**Cause.** `cluster restart` takes only members.

**Fix.** A replica that is no member restarts when its fabric file changes. Having the command restart it would miss one that is stalled just then, which is how it came to be replaced.

**The rest, fixed later.** A spare whose share had an old fabric file still joined. Each answer to a leader now has a checksum of the settings that are read at the start, for four bytes more.
The leader passes over a spare that differs, and `status` says so. It also takes one that matches its own file as that is now: otherwise an edit that waits for `cluster restart` would keep every spare out, and that command waits for the dead voter.
`Spares.OneWithOtherSettingsIsPassedOverAndNamed` was seen to fail first.

**Cost.** One that was started by hand exits, and must be started again.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0.
