# One route for a report

*The rule that a packet budget always means collectors has been [replaced](demand-as-changes.md#straight-to-the-leader-within-its-budget).*

## The problem

0.4.0 had three shortcuts for an urgent report: copies to the leader rationed by tokens, planner shards in the collectors, and UDP.
[Their](planner-shards.md) [entries](report-routing.md) show that none gained at p99 on real machines, and that copies and shards slowed a burst's commit.
Together they were about 1,000 lines, and three settings.

## Options

| Design | Outcome |
|---|---|
| Collectors only | The shortest code, and the first plan. But it adds a hop: rehearsed on the far network, 1.0 to 1.5 ms at p99 by the earlier table, which 0.4.0's figures there do not allow |
| Straight to the leader only | 158 hosts collapse it |
| **By the cluster: straight if there is no packet budget, else through collectors** | Kept. No tokens, and no setting |

On the straight route the collector must still learn the row, for the standbys and in case the leader missed it. Its copy now waits for the host's
next periodic report, so it shares a write, and the collector does not hurry it to the leader. In 0.4.0 the second copy reached the leader
in the middle of the burst that the first had caused. That was reasoned, and not timed by itself.

I considered never passing such rows on to the leader. A row that changes and changes back, with the second report lost, would then stay wrong for a second.

## What failed

The first version also held back the report that a host sends when it moves to another collector. That collector could not answer until the next period.

The removed code is in `paths/report-shortcuts.patch`.
