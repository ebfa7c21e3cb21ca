# 4761: waves slowed the steps of a collective

In recursive halving, each ToR needs all 16 ports for a new peer every 20 ms. [Waves](../waves.md) lit half of them a dark time late, or never: 31,536 circuits of 40,960, and 10.8% dropped in place of 9.5% with steps of 25 ms.

A second wave is a dark time late, which only lasting traffic makes up for. So a sender now moves in waves only if one of its circuits is eight flight times old. `shift` on the recommended fabric drops as little as with the old rule, at 1.7 and 1.8 times its load.

My first guess was to leave out senders that would overflow even with their relays. These senders would not, so that mended nothing, and it broke the test of waves.

Three tests of `test_patterns.py` failed without the fix.
