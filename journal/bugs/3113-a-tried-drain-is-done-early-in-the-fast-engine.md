# 3113. The fast engine calls a tried drain done too early (open)

**Found by** the comparison of the engines, once removals were tried first. Both remove a spine's duplex links at 472 ms. The drain is done at 555 ms in the full engine, and was at 485 in the fast one.

**One cause.** The fast engine counted no quiet time after a trial. But a circuit can go before its trial is over, as when its pair has got another. It now counts from the start of the last rest, which gives 505 ms.

**Open.** So in the full engine some traffic must cross the spine about 60 ms after that rest began. That is one heartbeat, at which rests are repeated. It was not traced.

**Wrong guess.** The fast engine first counted from the removal, and was 200 ms late.

**Test.** One case of `test_a_part_is_drained_and_comes_back` is expected to fail.
