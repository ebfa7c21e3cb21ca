# 95. The leader passed its packet budget

**Found by** a run on many machines, as the journal records. Fixed for replicas under demand that the budget can carry.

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

**Still open.** No row waits for half of `stale_after_ms`, and no heartbeat for a twelfth of the election timeout, so a budget that is too small for those is passed. The alternative is a cluster that stops planning.
Large schedules and snapshots are not slowed. Nor are emulation's own messages: the switch that runs the link model took over 50,000 packets a second, and hosts over 25,000.

**Tests.** `tests/live/budget_gauge_test.cpp`, and `tests/collector/update_pace_test.cpp`, where `ABudgetTooSmallForFreshRowsIsKeptToo` is expected to fail.
