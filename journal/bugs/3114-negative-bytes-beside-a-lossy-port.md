# 3114. pairs.csv had negative bytes beside a lossy port

**Found by** a model that tested the fix of bug 2707.

**How it showed.** With a lossy port under a circuit that relayed, named pairs had down to -838 MB of relayed bytes.

**Cause.** A relayed frame names its receiver even if its bytes were of a row to `*`. The switch booked its loss to that pair, and the source had booked the bytes to `*`.

**Fix.** A loss beyond what a pair sent on a path goes to its source's row to `*`.

**Cost.** A pair that has both kinds of bytes on such a circuit can be given the loss of both.

**Test.** `test_no_pair_has_negative_bytes_beside_a_lossy_port` in `tests/e2e/test_pairs.py`, seen to fail first.
