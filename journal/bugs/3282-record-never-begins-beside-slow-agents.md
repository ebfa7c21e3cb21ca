# 3282. `record` never began beside two slow outside agents

**Found by** a model that tested the fix of bug 3275, which caused it.

**How it showed.** Two agents reported every 1.5 s, out of phase. `record` waited for ever. With one such agent it ended, but left that ToR's traffic out.

**Cause.** Each report counted as a gap, though it covered all the time since the last, so each answer of the host began anew. Each such answer put the start off until the other host had answered again.

**Fix.** Rates that are repeated for as long as they were measured tell only bytes that were counted. So counters are late only after that time, and leave a gap only a second later, or half a lease if that is longer, as the protocol allows an agent that interval.
Also, only a host's first answer puts the start off, so that true gaps cannot do so for ever.

Asking only whether a report covers the silence was rejected on paper. A stalled agent's does, but the rate that filled the stall was measured over a few milliseconds.

**Cost.** A slow agent's rates are recorded one report late, as before bug 3275. With a lease over 2 s, a stall of up to half a lease is filled with the rates before it.

**Test.** `CounterSteps.OnlyRatesThatWereMadeUpLeaveAGap` and `DemandFollower.BeginsBesideHostsThatKeepLosingTheirCounters`.
