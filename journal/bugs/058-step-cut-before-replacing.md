# 58. Steps cut loaded circuits that had no room elsewhere

**Found by** a model that tested rehearsals. The manual knew of the deadline and of `squeeze`.

**How it showed.** A step moved four circuits to free spines. Three were cut 9 ms before the new ones were lit, and bytes were dropped. Any move went ahead after `stage_deadline_ms`, room or not.
`squeeze` at 4,096 ToRs dropped 133 MB of 1.5 PB.

**Fix.** A target that would cut a loaded circuit waits for that pair's replacement on free ports to be lit. [Room](../room-for-a-move.md) follows the pair's routes and the newest rows, and the deadline only narrows the margin.

**The rest was not staging.** After that fix `squeeze` still dropped 28 MB, and 6.2 MB on a later build, all counted at receivers. Two guesses were wrong: that moves made just before a
heavy pair began took its room, and that receivers' rotors overflowed.

| Experiment, on seed 9301 | Dropped |
|---|---|
| As it was | 6.2 MB, at six ToRs, in the dark time after two bursts |
| No loaded circuit may ever move | 1.4 MB, and 492 needs never met |
| Planning and commits take no time | 0.3 MB |
| **A pair's static routes spread over the downlinks** | **0** |

In each case a sender with 740 to 925 Gb/s of new pairs spilled onto the static spines, and a relay dropped the bytes. The router broke ties by a hash of the pair, the same for all 16 uplinks, so the routes
that had a choice all ended on the same one or two downlinks. For 44% of pairs, five or more routes shared one. The tie-break now moves on with the uplink, which leaves 3%. Routes are as short as before.

Four other seeds had dropped 2 to 157 MB. With the fix, none of 25 drops a byte. That is no guarantee: a burst that needs more than the rotors and static spines have must drop until its circuits are lit.

**Cost.** A schedule or pin that would drop traffic waits without limit. On `squeeze`, p99 went from 13.3 to 13.2 ms. A trace that uses the static spines rehearses to other figures than before.

**Tests.** `Staging.AStepLightsItsReplacementsBeforeItCuts`, `Staging.CountsTheRelayThatGetsADoubleShare`, `Staging.WithoutSpareCapacityWaitsForIt`,
`StaticRouter.SpreadsOnePairsRoutesOverTheDownlinks` and `tests/e2e/test_squeeze.py`.
