# 313. The time series shows more than a receiver's servers can take as an overload begins (open)

**Found by** the model that fixed [261](261-incast-delivered-late-in-one-peak.md), and repeated by one that reviewed the changed tests.

**How it shows.** Rehearse six rows of 120 Gb/s for 200 ms, from ToRs 1 to 6 to ToR 0, on 16 ToRs with `servers_gbps = 178` and no policy. The first 20 ms of `timeseries.csv` deliver 267 Gb/s,
and later ones 178. Release 0.5.0 showed no such peak, as it counted those bytes late.

**Cause.** As 261 gives it: a frame whose bytes were sent at unknown times may take room in its last period, while the time series spreads it evenly. The excess is under one frame period's worth.

**Fix.** None was tried.

**Test.** `SlowServers.TakeNoMoreInTheFirstPeriodsOfAnOverload` is expected to fail. `PhysicalLimits` excuses one frame period in its first window, where servers are the limit.
