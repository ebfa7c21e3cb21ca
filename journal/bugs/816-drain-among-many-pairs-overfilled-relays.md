# 816. Among many heavy pairs, a drain took too many circuits

**Found by** a model's sweep after [815](815-drain-beside-absent-racks-dropped.md). Each ToR sent to several others, at 3 to 30% more than fits without circuits, and every demand-aware spine was drained.
The drains mostly waited, as they should. But they had taken a few circuits too many by then, and rotor relays dropped up to 1.9% of all traffic for good.

**Cause.** The estimate of the relays' loads followed 32 other pairs, and took the rest to load all links alike. Their transit is uneven, and crowds a sender's bytes onto the relays that it leaves free.

| Option | GB dropped in 3.5 s, in the first four cases |
|---|---|
| No drain | 0.12, 0.07, 0.06, 0.98 |
| Before | 48, 19, 7.4, 34 |
| Links count as full at 95% | 9.9, 10.5, 7.4, 6.2 |
| At 85% | 2.2, 0.07, 7.5, 0.98 |
| At 75% | 0.12, 0.07, 0.06, 0.98 |
| Follow 65,536 / ToRs pairs | 0.20, 0.07, 0.06, 0.98 |
| **The same, but only if the small estimate is over 75%** | 0.45, 0.07, 0.06, 0.98 |

Always following more pairs slowed retargets during an easy drain: p99 went from 17 to 25 ms on `drift` at 256 ToRs, and from 29 to 47 on `squeeze`. The last option leaves both as they were.

**Check.** Of 102 fresh overloads, mostly of such traffic, nine lost 0.01% or more to the drain before, and one does now. No drain that fitted and was done without loss now waits.

**Cost.** A drain that waits near the limit takes more of the planner's time. With 12 of 16 spines draining under `drift --load 1.6` at 256 ToRs, the missed share rose from 55.3 to 56.8%.
A steady case at 130 ToRs took 12 core-seconds to rehearse, where it took 1.1.

**What that left.** In the one case, 34 ToRs send to one, and 0.02% is dropped. Following more than 32 of its senders changed nothing. Fabrics of over 256 ToRs kept the small estimate.
Of 242 overloads at 300 and 400 ToRs, 11 dropped 0.01% or more in the fast engine, and the worst 0.56%. The full engine confirmed the worst two. One of those has only 22 pairs, all of which are followed, so following more is not the whole cure.
Counting those fabrics' links as full at 75% cured only four of the eleven, and not the worst.

**Test.** The case "many pairs' transit" in `tests/e2e/test_drain_room.py`. `test_a_drain_overfills_no_relay_of_a_large_fabric` failed until the fix below.

**Fix.** [One cautious estimate of all pairs](../room-at-every-size.md) replaced both. In a sweep of 398 cases, 12 dropped before, and none does now.
