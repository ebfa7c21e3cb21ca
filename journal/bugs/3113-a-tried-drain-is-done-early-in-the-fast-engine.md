# 3113. The fast engine called a tried drain done too early

**Found by** the comparison of the engines, once removals were tried first. Both remove a spine's duplex links at 472 ms. The drain was done at 555 ms in the full engine, and at 485 in the fast one.

**Cause.** The fast engine counted no quiet time after a trial. But a circuit can go before its trial is over, as when its pair has got another.

**Fix.** It counts the quiet time from the start of the last rest.

**Wrong guess.** It first counted from the removal, and was 200 ms late.

**Test.** One case of `test_a_part_is_drained_and_comes_back`, which failed before.
