# 730. Relays pushed out more than they carried

**Found by** `bench/search/search.py --first 526`. No release had it.

**How it showed.** An overloaded exchange among 19 of 24 ToRs dropped 30.0% with relays, and 27.5% without.

**A wrong guess** was that stale rates explained all of it. They explained most ([731](731-stretches-averaged-across-a-change.md)). But with no limit on the link model's work, relays still dropped 27.49% against 26.92%.

**Cause.** Each solution's sums showed it: with 1,500 Gb/s relayed, the fabric carried 200 to 450 Gb/s *less*. The five idle ToRs lent their rotors, but what they sent on became transit at the nineteen full ones,
which send transit before their own traffic. The sources had also left static routes that lost only a part of their bytes.

| With eight times the usual work allowed | Seed 526 | 525 | 515 |
|---|---|---|---|
| No relays | 26.92% | 9.85% | 10.33% |
| Relays | 27.85% | 10.06% | 10.61% |
| Far ends lend no static uplinks | 27.96% | 10.06% | 10.69% |
| Only ways of two circuits | 26.91% | 9.86% | 10.54% |

**Fix.** Neither engine takes a way with rotors in it while over half of the ToRs are short of room and have no rotors to spare. Dropping such ways altogether would have lost the gain on `fanin` and `fanout`.
Undoing a round that lowered the sum would take one more solution, and packets could not follow that rule.

With both fixes, seed 526 drops 26.95% against 26.97% without relays, and seed 515 10.36% against 10.53%.

**Test.** `CircuitRelays.AddNoDropsWhereMostTorsAreOverloaded`, where relays had added a tenth.
