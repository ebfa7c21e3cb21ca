# 564. Equal flows got unequal shares of a ToR's ports

**Found by** `test_the_table_of_benefits_has_a_row_for_each_case`: a collective on 16 ToRs carried 13.3 times its trace, where 0.6.0 carried 14.6, and 48 rotors carry 13.4.

**Cause.** The first guess was fillers, but without them nothing changed. The slowest flow had 3 of its sender's 16 ports, beside two like it with 6 and 7. Needs of equal worth were served pair by pair.
That was so in 0.6.0 too. But with relays on, that flow ends after 108 ms, and without them after 101, on the same circuits. That part was not traced.

**Fix.** Where a sender wants more circuits than it has ports, its pairs take turns, and the one that lacks most goes first. The collective carries 14.4.
