# 4864. A rolling restart gave up within the waits that it had caused

**Found by** `test_a_rolling_restart_under_load_keeps_the_promises`, in CI. Run 24 at a time, it then failed once in each of two batches. Whether 0.8.0 does so too was not tried.

**How it showed.** `switch:0 was not restarted: after 10 s, the traffic of ToR 8 and 4 more does not fit on the other spines`.

**Cause.** The command restarts the replicas first, so the leader must watch for five seconds before it knows the peaks. A peak that does not fit then counts for five more. That is the whole of the 10 s that the command allowed.
Runs that passed had mostly waited 5 to 8.4 s. Why this trace's peaks fit at some moments and not at others was not traced.

**Tried.** Starting the clock of `Outlook::allows_untried` while the peaks are still incomplete. The waits were the same, and one run of 24 still failed, so it was taken out.

**Fix.** The command has one timeout, of 60 s, for readiness and for room. The test is unchanged.

**Cost.** A restart whose traffic never fits is refused after 60 s. In this test, a restart that would have been refused may now go through only once the trace has ended.

**Test.** That test, which failed in about one run of 24. None fails every time without the fix.

**With the fix,** 24 of 24 passed. Four of them waited 12.0 to 12.7 s, so the old default failed about one run in twelve under that load. Those four restarted the switches as the trace ended, and so tested less than the others.
