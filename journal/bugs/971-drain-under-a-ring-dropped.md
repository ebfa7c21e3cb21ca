# 971. Under a ring of heavy pairs, a drain took too many circuits

**Found by** a model that tested the fix of [816](816-drain-among-many-pairs-overfilled-relays.md) on steady traffic of other shapes, at 20 to 210 ToRs. It drained every demand-aware spine, without `--force`.
The drains waited, but too late: with each of 70 ToRs sending 1,184 Gb/s to the one 57 ahead, relays dropped 2.5% of all traffic for good. 0.6.0 also drops on such rings.

**Causes.**

1. `RotorBound` took each link to carry at least the mean transit of the least loaded receiver. But in a ring, a link with a spare slot and one without feed each other. As the first fills the second, the second
   brings it nothing, so it has all its room for first hops. At 100 ToRs the real limit is 981 Gb/s, and the estimate admitted 1,014 and more.
2. Up to 128 ToRs, `RotorLoads` could overrule the bound. With many pairs it comes out too low. Why is not fully known.

**Fix.** The bound takes a link with a spare slot to have no transit. `RotorLoads` overrules it only among 16 pairs or fewer.

Of 801 random cases that dropped nothing without a drain, in the fast engine:

| Option | Dropped for good | Worst | Drains done | The ring of 100 |
|---|---|---|---|---|
| Before | 14 | 2.4% | 99 | 1.9% |
| No transit on wide links, and no trace added to an overfull relay | 6 | 0.08% | 97 | 1.8% |
| That, and more transit at the ToRs just after heavy senders | 8 | 0.08% | 97 | 1.8% |
| The second row, with 20 rounds of `RotorLoads` and its shortcut at 55% | 4 | 0.01% | 97 | 1.6% |
| No transit on wide links, more transit after heavy senders, and no overruling | 4 | 0.004% | 91 | 0 |
| No transit on wide links, and overruling up to 32 pairs | 5 | 0.02% | 95 | 0 |
| **The same, up to 16** | 3 | 0.01% | 93 | 0 |

Neither half cures the ring of 100 alone: it drops 1.8 to 1.9%. Rows three and four were wrong guesses at the cause. Measuring the limit with no circuits, and solving the two links by hand, found the first.
The options are in [a patch](../paths/relay-room-under-rings.patch).

**Check.** Of 1,195 fresh cases, 20 dropped before, by up to 1.2%. Two do now, by 0.005% and 0.002%.

**Cost.** 137 of those drains are done, where 144 were. The others wait for `--force`.

**What that left.** Above 128 ToRs, a ring near the limit can still lose 0.01%.

**Second fix.** The estimate is unchanged, but what it lets go is now [tried first](../try-before-removing.md), and kept if traffic drops. That file has the costs. The case that was a strict expected failure now passes.

**Test.** `test_a_drain_overfills_no_relay_under_a_ring`.
