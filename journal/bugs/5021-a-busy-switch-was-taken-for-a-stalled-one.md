# 5021. A busy switch was taken for a stalled one, again and again

**Found by** [timing gNMI at full size again](../last-timings.md#a-busy-agent-is-not-a-stalled-one): the p99 of `shift` had gone from 62 ms to 88, and some runs left thousands of needs unmet.

**Cause.** A switch that has stalled once is given up after 3.3 ms of silence for the next second. An agent that drives 16 devices is silent for that long many times in each burst.
So one long silence led to hundreds of false verdicts. Each sent the spine's moves to other agents, which were as busy.

**Fix.** Each switch has its own allowance. It doubles when the switch answers within the usual time after all, and halves when it does not.

**Test.** `StallWatchTest.ASlowOneThatIsOnlyBusyIsNotGivenUpAgainAndAgain`. It fails without the fix.
