# 58. Steps cut loaded circuits that had no room elsewhere

**Found by** a model that tested rehearsals. The manual knew of the deadline and of `squeeze`.

**How it showed.** A step moved four circuits to free spines. Three were cut 9 ms before the new ones were lit, and bytes were dropped. Any move went ahead after `stage_deadline_ms`, room or not.
`squeeze` at 4,096 ToRs dropped 133 MB of 1.5 PB.

**Fix.** A target that would cut a loaded circuit waits for that pair's replacement on free ports to be lit. [Room](../room-for-a-move.md) follows the pair's routes and the newest rows, and the deadline only narrows the margin.

**Still open.** `squeeze` drops 28 MB, all at receivers. In the four worst cases before the fix, a pair of 290 to 390 Gb/s had just begun at a ToR with some 700 Gb/s of rotors to spare.
I did not find out whether the rest comes from moves that were made just before such a pair began, or would be dropped with no move at all.

**Cost.** A schedule or pin that would drop traffic waits without limit. On `squeeze`, p99 went from 13.3 to 13.2 ms, p99.9 from 22 to 24, and the longest wait from 76 to 204.

**Tests.** `Staging.AStepLightsItsReplacementsBeforeItCuts`, `Staging.CountsTheRelayThatGetsADoubleShare`, `Staging.WithoutSpareCapacityWaitsForIt`. `tests/e2e/test_squeeze.py` is expected to fail.
