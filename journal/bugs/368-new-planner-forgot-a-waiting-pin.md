# 368. A new planner forgot that a pin had been refused

**Found by** a model that tested the fixes of [341](341-staged-schedule-released-a-waiting-pin.md) and [342](342-stall-released-a-waiting-step.md).

**How it showed.** A pin waited for room beside a staged schedule. The displaced circuit's sender stalled for 2 s, the pin went ahead, and 11 Gb/s were dropped from then on.

**Cause.** With no report from the sender, only the planner's memory of its refusal held the pin. The planner is replaced around each distant step.

**Fix.** A new planner takes every change that it inherits to have been refused. That covers a new leader too.

**Cost.** An inherited change that displaces a circuit waits for `quiet_after_ms` first, as after an election. That caused [387](387-staged-steps-keep-a-removal-waiting.md), and now holds only after a fault.

**Test.** `OrderBesideSparseSteps.OutlastsAStallOfTheSender`.
