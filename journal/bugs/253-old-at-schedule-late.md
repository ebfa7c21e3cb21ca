# 253. A schedule that 0.5.0 held for its `--at` fired late after the upgrade

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** The cluster was down for 6 s, and the schedule started 6.9 s after its date. The manual said to apply it again.

**Cause.** 0.5.0 stored how long was left to wait, which stands still while no replica runs.

**Fix.** The date is in the request's record in the history, to the millisecond. Reading an entry or a snapshot of 0.5.0 takes it from there, so all replicas agree.
The entry has the exact time, but a snapshot does not, so that is not used.

**Cost.** None. A snapshot of 0.4.0 has no date anywhere, and one of 0.5.0 loses it after 512 later requests. The manual keeps its step for 0.4.0.

**Test.** `Version2.AScheduleThatWaitsForItsDateKeepsIt`.
