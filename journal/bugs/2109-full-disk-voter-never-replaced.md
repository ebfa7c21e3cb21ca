# 2109. A voter with a full, broken or hung disk was never replaced

**Found by** a model that tested the core.

**How it showed.** It exited within milliseconds of each restart. No spare came, and the reboot of another voter stopped the controller.

**Cause.** Any message restarted the count of its silence.

**Fix.** The leader counts time without progress. A voter makes progress if it answers, has no stalled write, has run for an eighth of `replace_after_ms`, and either holds all that has committed or has just taken more.
One that has just come back for the first time is given that eighth. `swap_waits` in `status` says why no spare comes.

**Not taken.** Counting stored entries alone. The log files are allocated ahead, so a replica on a full disk can store entries until its snapshot fails.

**Cost.** A spare too must have run for that eighth, 2.5 s by default, before it is swapped in.

**Tests.** `AVoterThatExitsSoonAfterEachStartIsReplaced` and `SoIsOneWhoseDiskHangs` in `tests/sim/spares_test.cpp`.
