# 327. Pairs beyond a ToR's report got no circuit, and were said to send nothing

**Found by** a model that tested the planner.

**How it showed.** With 64 demand-aware spines, 12 of a ToR's 60 busy pairs never got a circuit beside free ports. `explain` said that they sent 0.0 Gb/s, and said so of 16 of 40 light pairs on the default fabric.

**Cause.** A row named at most 48 pairs, whatever the number of spines, and those with circuits came first. With 48 circuits, no new pair could be heard of, however heavy. `explain` read a missing pair as a rate of zero.

**Fix.** A row has room for a pair on each spine and 32 more, as on the default fabric. `explain` says when a full row leaves the pair out.

**Cost.** None up to 16 demand-aware spines. With more, a full row is longer, up to 96 pairs, and `cluster init` sizes `stale_after_ms` for that. A row is still bounded: a pair waits unnamed while 32 heavier ones of its sender wait too.

**Tests.** `tests/e2e/test_reported_pairs.py` and `Adaptive.ExplainsThatAFullReportLeavesAPairOut`.
