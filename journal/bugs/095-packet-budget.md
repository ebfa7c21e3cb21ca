# 95. The leader passed its packet budget

**Found by** a run on many machines, as the journal records. Fixed for replicas, as `cluster init` lays them out. Open for emulated traffic.

**How it showed.** At an MTU of 1,500 the leader took 26,000 packets a second, against a budget of 25,000.

**Cause.** The budget was divided into writes. Rows take many packets a write, and bare acknowledgements come on top.

**Fix.** In three parts.

1. A write is charged for up to three packets, and collectors keep the leader's pace.
2. A replica counts its real packets every 20 ms. Past 90% of the budget it slows its connections, and tells their other ends in the stamps that they exchange anyway.
3. Collectors together fill at most 45% of a replica's budget, by the connection's packet size. Rows merge while they wait.

I expected merging alone to do it. But on `drift` the rows are only half of the packets, and the small writes of switches and followers are what can give way cheaply.

These are the leader's packets in its busiest second, with 1,024 ToRs on one machine at an MTU of 1,500, and `stale_after_ms = 200`. A budget of 6,000 stands for 25,000 at 4,096 ToRs.
Each figure is one run at a load average of 75 to 140, so the times say little.

| Each added to the last | `drift`, 6,000 | `squeeze`, 6,000 | `drift`, 3,000 |
|---|---|---|---|
| Part 1 | 7,387 | 9,695 | 5,232 |
| Part 2, down to a third of the pace | 5,685 | | 4,909 |
| Part 3, with 60% | 5,694 | 7,061 | 4,116 |
| Down to a sixth, and 55% | 5,543 | 5,948, 6,106, 6,415 | |
| 45% | 5,371 | 5,372, 5,582 | |

**Cost.** Nothing while the budget has room. Beyond that, retargets wait. In those runs p50 on `drift` went from 65 ms to 87 at 55% and 161 at 45%, with up to ten times as many needs unmet. Their gaps are four times those of the
default budget, and the last shared the machine with a test suite. One of them changed leader, and two left incomplete records; I did not find out why.

Part 3 alone was also rehearsed, with `bench/128-machines.toml` at 4,096 ToRs and a build that assumed 1,448 bytes a packet. `drift` did not change. On `squeeze`, p50 / p99 went from 18.5 / 27 ms to 25.3 / 46, and 22 of
132,019 needs went unmet. Nothing was measured between machines. The stamp has one more field.

**Tests.** `tests/live/budget_gauge_test.cpp` and `tests/collector/update_pace_test.cpp`.

## Large schedules and snapshots: fixed

**Cause.** A write is charged for three packets at most, and a leader wrote up to 2 MiB to each follower at once.

**Fix.** `CopyPace` holds entries and pieces of snapshots to 40% of the budget. Slowing the connection would have put heartbeats behind them, so they wait in the log, and heartbeats go as before.
Each follower has its own share and may use the others' idle ones. With one common account, a follower that catches up would hold up every commit. A hand-over does not wait, or the successor would lack entries and lose.
A client sends a schedule a part at a time, so it slows with the commits.

On five real replicas on one machine, at an MTU of 1,500 and a budget of 4,000, a schedule of 576,000 changes made the leader send 10,772 packets in its busiest second before, and 2,815 after. Neither run had an election.

**Cost.** With the default budget and an MTU of 1,500, five replicas commit 3.6 MB/s after the first 0.9 MB, and a snapshot travels at 14 MB/s. These are computed, and nothing was measured between machines. Moves wait behind entries that wait.

**Test.** `tests/consensus/copy_pace_test.cpp`.

## A budget too small for fresh rows: fixed where a cluster is laid out

No row waits for half of `stale_after_ms`, and no heartbeat for a twelfth of the election timeout. The alternative is a cluster that stops planning.
So `cluster init` computes what those need if every row is full and always changing. It raises `stale_after_ms` to fit, or refuses and names the values that would work.

**Cost.** Large clusters notice a silent host later: with the default budget, `stale_after_ms` stays 100 at 2,048 ToRs, and is 115 at 4,096 and 842 at 32,768. A fabric file that sets too low a value is refused.

**Test.** `tests/e2e/test_packet_budget.py`.

A growth by `fabric apply` is checked in the same way, over HTTP too, unless the present size does not fit either. It changes no setting by itself, since the leader would refuse that: the error names both remedies.
`test_a_growth_beyond_the_packet_budget_is_refused_until_that_is_raised` shows it.

## Collectors: fixed for usual traffic

At an MTU of 1,500, rehearsed `squeeze` brought one of five collectors 26,800 packets for each second of the trace, as whole rows. Hosts now send [changes](../demand-as-changes.md), and a collector counts its packets as a replica does.
Live over loopback, with 1,024 ToRs of `drift`, two collectors and a budget of 5,000, the busier one's packets in and out fell from 3,983 and 5,459 to 1,476 and 2,013.
In the same runs an emulating host took 13,500 and the link model's switch 12,900, which is the open part below.

## A budget or `stale_after_ms` that is lowered later: fixed

Only `cluster init` made rows last as long as the budget needs. Collectors and replicas now make the same calculation when they start, and refuse nothing.

**Cost.** Such a cluster notices a silent host as late as if `cluster init` had been given that budget.

**Test.** `UpdatePace.ABudgetTooSmallForFreshRowsIsKeptToo`, which was an expected failure.

## Still open

| Part | Why | Expected to fail |
|---|---|---|
| Emulated traffic: the switch that runs the link model took over 50,000 packets a second, and hosts over 25,000 | The trace sets how many bytes those messages have each second, and it is not known when the cluster is laid out. If they fill more packets than the budget, a pace can only queue them without end or drop them. Either falsifies the run. Real ToRs send none | `BudgetedHost.EmulatedTrafficKeepsToTheBudgetToo` |
| A budget that is edited so low that rows would have to last over 2 s | The cluster would stop planning, or lose its leader. `cluster split` names the budget that it needs | `UpdatePace.SoIsOneTooSmallForAnyRows` |
