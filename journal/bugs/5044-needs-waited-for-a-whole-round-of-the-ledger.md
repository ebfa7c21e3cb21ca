# 5044. Needs waited for a whole round of the ledger

**Found by** `squeeze` at 16,384 ToRs, which still left 2 to 5 needs unmet in rehearsal once [5041](5041-urgent-reports-filled-the-leader-of-a-large-fabric.md) was fixed.

**Cause.** The auction hears of a need that the front could not place only when the ledger books its sender. A busy planner booked about 50,000 senders a second, so a round took 300 ms, which is longer than many needs last.

**Fix.** Once no round has begun for a flight time, the front has the senders of such needs booked at once, for a bounded time in each plan.

**Test.** `LongRound.DoesNotHoldUpANeedThatMustEvict`.
