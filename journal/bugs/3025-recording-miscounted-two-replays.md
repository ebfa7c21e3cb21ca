# 3025. A recording lost 30% of a pair that two replays fed

**Found by** a model that tested the operator's tools.

**How it showed.** The trace had 0.69 times the bytes, with no note.

**Cause.** Each replay is counted ahead by itself, so a pair's changes came out of order. One that came late was moved to the time of the last, which squeezed or stretched its burst.

**Fix.** The recorder holds an emulated host's changes for a second, and takes them in order of time.

**Cost.** The recorder keeps a second of changes in memory.

**Test.** `CountingAhead.TwoReplaysOfOnePairAddUp` in `tests/recording`.
