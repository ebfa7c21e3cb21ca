# 3113. The fast engine calls a tried drain done too early (open)

**Found by** the comparison of the engines, once removals were tried first. Both remove a spine's duplex links at 472 ms. The drain is done at 555 ms in the full engine, and at 485 in the fast one.

**Cause.** Not traced. The fast engine first counted a quiet time from the removal, and was 200 ms late. It now counts none after a trial.

**Test.** One case of `test_a_part_is_drained_and_comes_back` is expected to fail.
