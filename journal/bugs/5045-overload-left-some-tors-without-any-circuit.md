# 5045. Overload left some ToRs without any circuit

**Found by** `bench/overload/overload.py 171 --engine fast`, on seeds 11 and 12. Over 1% of the lasting pairs were never lit. On seed 11, nine of 256 senders had five or more such pairs.

**Cause.** In the first flood, some senders' needs looked brief, so the front left their later needs to the advisers. Only booking a sender corrects that habit, or tells the auction of its needs. Under a lasting overload nothing was booked at all.

**Fix.** Those senders are booked ahead, like [those of needs that do not fit](5044-needs-waited-for-a-whole-round-of-the-ledger.md), unless most needs are held down. The ledger now counts as behind by what one plan can book, and not by a fixed number of senders.

**What is left.** A planner that is slowed 50 times still has no time for the auction while it is overloaded. See [large-fabrics.md](../large-fabrics.md#overload-at-1024-tors).

**Test.** `test_no_tor_is_passed_over_for_good_because_its_first_needs_were_brief`.
