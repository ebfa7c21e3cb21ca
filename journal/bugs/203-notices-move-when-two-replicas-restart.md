# 203. When two of three replicas restarted, waiting notices could move

**Found by** a model that tested the core.

**How it showed.** The replicas' dates were 20 s apart. Two crashed and restarted while the third ran on. In 3 of 18 tries, every waiting notice then started 20 s late.

**Cause.** The two elected a leader before the third had dialled them again. That leader at once fell back on its date for the notices' clock, and the third then took the wrong clock from it.

**Fix.** While notices wait, a leader that lacks their clock waits for it for up to a second. A replica that lacks it too now says so, and so nothing waits after all have restarted.
The first case then passed 31 tries.

**Cost.** Calls wait for a second if all replicas have been down and one stays so. If the only replica that knows the clock is silent for longer than that, the date still decides:
waiting without limit would let one dead replica stop all notices.

**Test.** `TwoRestartedReplicasWaitForTheClockOfTheThird` and `TheyAreServedSoonIfNoReplicaThatKnowsTheirClockReturns` in `tests/sim/notice_delivery_test.cpp`.
