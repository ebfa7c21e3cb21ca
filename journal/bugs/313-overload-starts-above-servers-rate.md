# 313. The time series showed more than a receiver's servers can take as an overload began

**Found by** the model that fixed [261](261-incast-delivered-late-in-one-peak.md), and repeated by one that reviewed the changed tests.

**How it showed.** Rehearse six rows of 120 Gb/s for 200 ms, from ToRs 1 to 6 to ToR 0, on 16 ToRs with `servers_gbps = 178` and no policy. The first 20 ms of `timeseries.csv` delivered 267 Gb/s,
and later ones 178. Release 0.5.0 showed no such peak, as it counted those bytes late.

**Cause.** Bytes that found room in the servers' book were dated when they were sent, whichever round had the room. That was first put down to frames sent at unknown times, but those explain
only 34 of the 89 Gb/s. The rest was the ToR's whole buffer, which counted as delivered while it filled. With slow servers that can be seconds' worth.

**Fix.** `ServerQueues` gives each round at most what the servers take, and holds the rest for the next. The book still decides what is dropped.

Dating by the book's own rounds was rejected on paper: it puts a frame of unknown times as early as it can, which would deliver bytes before they were sent.

**Cost.** Where servers can be too slow, one more entry is touched for each frame and round, and a run lasts until its receivers' buffers are empty. The default fabric has one more branch.

**Tests.** The two `SlowServers` tests. `PhysicalLimits` no longer excuses its first window.
