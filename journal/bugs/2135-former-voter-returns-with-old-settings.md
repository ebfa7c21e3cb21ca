# 2135. A former voter returned with old settings

**Found by** a model that tested the core.

**How it showed.** A voter was replaced, ran on, missed `cluster restart`, and was swapped back in. As leader it made a one-way pin on a duplex fabric.

**Cause.** `cluster restart` takes only members.

**Fix.** A replica that is no member restarts when its fabric file changes. Having the command restart it would miss one that is stalled just then, which is how it came to be replaced.

**What is left.** The leader does not compare settings. A spare whose share has an old fabric file still joins, and `status` then names it.

**Cost.** One that was started by hand exits, and must be started again.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0.
