# 5121. Under a ration, a dry run calls a drain blocked that would be done

**Found by** a model that [checked the promises](../promises-of-0.9.0.md). On 32 ToRs, each with one lasting pair and one that changes every 12 ms, it slowed the planner and drained a demand-aware spine.

| Program | Dry run | The real drain |
|---|---|---|
| 0.8.0 | `done` | Done in 1.5 s |
| This one | `blocked`: "the leader has not yet watched its sender's traffic for five seconds" | Done in 6.0 s |

It also showed with no slowing, on a machine at a load of 190, while `status` did not say `overloaded`.

**Cause.** Hosts that [hold pairs back](../rations.md) mark their rows as partial. A leader lifts the ration while a change waits, and goes on after five seconds of whole rows.
A dry run copies the rows once, so they stay partial, and it gives up after a second.

**Fix.** The copy's marks are cleared, as the leader's would be. The pairs that were held back then count as evenly spread traffic, so a dry run can find room that the real request does not.
The model that found the bug warned of that. But the real request judges for itself and waits, so nothing is lost, whereas before every such dry run said `blocked`. A new answer for "cannot tell yet" would have broken programs that read `would_end`.

**Tests.** `DryRuns.PairsThatARationHoldsBackBlockNothing` and `ARationBlocksOnlyWhatHasNoRoom` both failed without the fix. The second also checks that a change with no room stays blocked.
