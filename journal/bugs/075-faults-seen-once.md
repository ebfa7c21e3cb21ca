# 75. Faults that were seen once or twice

**Found by** earlier runs on many machines, as the journal records. Partly fixed.

| Fault | Outcome |
|---|---|
| `no_route` drops with no fault | A likely cause is fixed: a host or switch that was held up for `quiet_after_ms` took all its peers for silent. See [bug 56](056-one-broken-link.md). Switches that are really that slow still look silent |
| The Linux meter reads low after a late read | Fixed. A late read's rate was dated from its end, so the short read before it stood for the whole gap. Its first period is now a step of its own. `CounterSteps.ALateReadCountsForAllTheTimeThatItCovers` |
| A stall after dead hosts' connections timed out | Not reproduced. In 52 namespaces, with 256 ToRs on 16 hosts and 3 gateways, four hosts lost their links under traffic and their connections were left to time out. In that one run there was no election, no stalled switch and no overflow, and 95% of the delivered bytes went by circuit. That is far smaller than the first case |
| Needs unmet beside free ports | Not found. The planner did build again on a failed port whose circuit was idle, which is fixed, but those runs had no failed port |
| A guess takes a busy pair's only circuit | Open. It showed in 2 of 45 cases of a history at load 80, with hosts starved for up to 136 ms. Both circuits were under 60 ms old. Next: record the rows, to tell a starved host that reports zero from a fault of the planner |

No test shows the last three, as none can be made to happen on demand.
