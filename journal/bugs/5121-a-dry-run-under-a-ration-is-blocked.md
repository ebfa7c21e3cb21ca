# 5121. Under a ration, a dry run calls a drain blocked that would be done

**Open.** No traffic is lost, and the error is on the safe side.

**Found by** a model that [checked the promises](../promises-of-0.9.0.md). On 32 ToRs, each with one lasting pair and one that changes every 12 ms, it slowed the planner and drained a demand-aware spine.

| Program | Dry run | The real drain |
|---|---|---|
| 0.8.0 | `done` | Done in 1.5 s |
| This one | `blocked`: "the leader has not yet watched its sender's traffic for five seconds" | Done in 6.0 s |

It also showed with no slowing, on a machine at a load of 190, while `status` did not say `overloaded`.

**Cause.** Hosts that [hold pairs back](../rations.md) mark their rows as partial. A leader lifts the ration while a change waits, and goes on after five seconds of whole rows.
A dry run copies the rows once, so they stay partial, and it gives up after a second.

**Options,** neither built. Clearing the mark in the copy would judge the held pairs as evenly spread traffic, so a dry run could then promise room that is not there. A new answer for "cannot tell yet" would be true, but changes the API.

**Test.** `DryRuns.PairsThatARationHoldsBackBlockNothing` is expected to fail. It marks the rows of a drain that passes without the mark.
