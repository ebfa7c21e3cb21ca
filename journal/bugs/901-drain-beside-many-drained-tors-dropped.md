# 901. Beside many drained or absent ToRs, a drain that was called safe dropped traffic

**Found by** a model that tested the fixes of [816](816-drain-among-many-pairs-overfilled-relays.md) and [814](814-one-absent-rack-holds-back-drains.md).
It drained every demand-aware spine of 12 to 140 ToRs, of which 10 to 70% were out of service, at 0.9 to 1.5 times the load that fits without circuits. The worst drain was done, and dropped 9.3% for good.

| Cause | Fix | Alone, on the cases that showed it |
|---|---|---|
| A sender was credited with its static uplinks in proportion to the ToRs in service. But a route has several hops, and nearly all were cut | What its rotors cannot take must fit on the real routes of each of its pairs | Cured 4.4, 3.1 and 0.7% |
| The same for spread traffic, whose relaying circuits were let go | Static links count for less, and for nothing once a quarter of the ToRs are drained | Cured 4.0 and 0.2%, and left 0.004% of 1.8 |
| `RotorBound` comes out too low with few relays | Its margin grows by three fifths of the drained share | Cured 0.15, 0.10 and 0.02%. Half that margin missed the second |

The last two are margins found by trial, and no bounds.

| 1,200 fresh cases, fast engine | Before | After |
|---|---|---|
| Drop for good, though nothing drops without the drain | 8 | 4 |
| Of those, with every drain done | 1 | 0 |
| Done, of the 172 at 0.9 of the limit | 20 | 13 |

The rest of those 172 wait for `--force`.

**What that left.** The full engine confirms the four. One was [903](903-a-drain-cancels-a-move-under-way.md), since fixed. The others lose 1.5, 0.18 and 0.05%, with 70, 50 and 38% of the ToRs out of service, and were not traced.
An earlier sweep lost 0.28% with 2 of 24 absent and nine senders' rotors full of spread traffic. A fabric that drops already can also drop a little more.

Of 441 further cases, some with no ToR or one out of service, one dropped only with the drain. It was a fan-in of 27 light pairs with 70% of the ToRs absent, which lost 10% before the drain too.
The planner had lit nothing for it in 450 ms, so the drain took no circuit, but kept later ones from being built.

**Second fix.** The estimate is unchanged, but what it lets go is now [tried first](../try-before-removing.md), and kept if traffic drops. That file has the costs. The case that was a strict expected failure now passes.

**Tests.** `test_a_drain_drops_nothing_beside_drained_tors`, and the case "static routes that drained ToRs have cut".
