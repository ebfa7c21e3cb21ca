# 4662. One ToR's traffic was called all traffic

**Found by** a model that followed the manual as a new operator.

**How it showed.** `demand --tor 3` listed eight pairs that sent ToR 3 2,400 Gb/s, and under them "Sent in all: 0.0 Gb/s".

**Cause.** With `--tor`, the sum is what that ToR sends. Neither the line nor the manual said so.

**Fix.** The line reads "Sent by this ToR", and the manual says it of `sent_gbps`.

**Test.** `test_the_rack_that_drops_is_named_at_the_time_and_afterwards` failed without the fix.
