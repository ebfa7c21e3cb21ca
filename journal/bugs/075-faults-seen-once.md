# 75. Faults that were seen once or twice

**Found by** earlier runs on many machines, as the journal records. All but the stall are fixed, or have a likely cause fixed.

| Fault | Outcome |
|---|---|
| `no_route` drops with no fault | A likely cause is fixed: a host or switch that was held up for `quiet_after_ms` took all its peers for silent. See [bug 56](056-one-broken-link.md). Switches that are really that slow still look silent |
| The Linux meter reads low after a late read | Fixed. A late read's rate was dated from its end, so the short read before it stood for the whole gap. Its first period is now a step of its own. `CounterSteps.ALateReadCountsForAllTheTimeThatItCovers` |
| A stall after dead hosts' connections timed out | Not reproduced. In 52 namespaces, with 256 ToRs on 16 hosts and 3 gateways, four hosts lost their links under traffic and their connections were left to time out. In that one run there was no election, no stalled switch and no overflow, and 95% of the delivered bytes went by circuit. That is far smaller than the first case |
| Needs unmet beside free ports | Fixed, below |
| A guess takes a busy pair's only circuit | Fixed, below |

Nor did it come back when [86 of 865 hosts were cut off and destroyed](../faults-between-machines.md#faults) on 32 machines, with logs kept. It has not been tried on 260 again.

In one run of an idle cluster on one machine, a firewall cut off 16 of 40 hosts, and their 160 connections timed out together. No election, change of gateway or other lost connection followed.

**The timeouts are refuted as its cause, as far as their number goes.** Sixteen hosts died in the first case, and a process has one connection to a host. So none saw over 16 time out, however many machines there were,
and the runs with 16 and 86 dead hosts each gave a process as many. The 122 hosts that stood still have no connection to another host at all, and the timeouts had come 1.5 s before.
That leaves the machines or their virtual network, which was being changed just then, but does not show it.

No test shows the stall, as it cannot be made to happen on demand. The nearest is `tests/e2e/test_lost_hosts.py`, which passes: two of four hosts lose their link under traffic, the kernel times
their connections out, and the others must go on moving circuits and receiving over them. It would show a stall that lasts, but not one of a few seconds, or one that needs hundreds of machines.

## Needs unmet beside free ports

Rehearsed `squeeze` at 4,096 ToRs left a need unmet on seed 4, and on 24 other seeds the longest wait was 44 to 204 ms. The eight such pairs that I looked at had free ports at both ends, on different spines.
I suspected that staging refused the same shift again and again. A log of one pair showed that it was not looked at for 192 ms.

Its first search had found only an eviction, for a small gain, which must wait for up to 16 flight times. The pair slept until then. A shift soon became possible through a port at a third ToR, which wakes
nobody at the pair's own. A pair that finds no move at all already searched again for that reason, and now one that waits does too.

On four seeds the longest wait fell from 129, 135, 204 ms and never to 34 to 36 ms, and p99.9 by 1.6 to 3 ms. The cost is those searches.
`Adaptive.ANeedThatWaitsToEvictTakesAShiftThatOpensElsewhere` and `tests/e2e/test_squeeze.py` show it. A search of 5,000 seeds with failed ports, drains and dead ToRs found no other lost wake-up.

## A guess takes a busy pair's only circuit

It showed in 2 of 45 cases of a history at load 80, with hosts starved for up to 136 ms. That history holds no rows, so which of these it met is unknown. Random traffic and guesses against the planner alone found the first two.

| Cause | Fix | Test |
|---|---|---|
| A pair had a circuit to spare. The other was shifted or evicted, and the spare one kept the price of an idle circuit | It is priced as busy at once | `Guess.LeavesABusyPairItsSpareCircuitWhileItsOtherIsShifted` |
| The guess came first, and a later move of the same stage took the other circuit. This was left in 127 cases on 4,000 seeds, and is now in none | Before a stage is made, a guess gives back a lit circuit that its pair turns out to need | `Guess.NeverDarkensABusyPairUnderRandomTraffic` |
| Of two circuits over a flight time old, a pair kept the lower. A starved sender may not be using the newer yet | It keeps the older | `Guess.LeavesABusyPairItsOlderCircuit` |
| After a lost status, a switch's whole matching was taken as lit | Only the circuits that its next status shows as lit | `RolloutTest.AfterALostStatusThePlannerHearsOnlyOfCircuitsThatAreLit` |

A circuit that is given back may also have been shifted, so one move is then wasted.

These fixes made `test_notices_that_are_mostly_bad_cost_few_moves_and_no_bytes` fail: with bad notices 8.825% was missed, and with none 8.816%, where they had been 8.870 and 8.956. One trace cannot show so small a gain.
Over ten seeds the notices gained 0.18 points before and 0.14 after, and the comparison failed on two seeds before and four after. The test now adds up five seeds, still with no margin.
